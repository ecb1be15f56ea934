# A bucket that lists in no order left holes in the backup

**Who found it.** An independent test of backups, by a model. The script is `unordered_listing_leaves_holes_in_the_backup.py`.

**How it showed.** With the ledger's store in a directory bucket, 15 to 28 of about 84 segments were never copied. A planned move's fence said that nothing was lost, and the restore failed.

**The cause.** `Objects::list_between` stopped at the first path beyond its range, though no store promises an order.

**The fix.** It reads the listing to its end. A follower also compares all segments when it starts and after each sweep, which mends older backups while the ledger still has those segments. The sweep finds old chunks folder by folder, so that it need not list the whole log.

**What it costs.** One listing of all segments in each store every hour.

**The test.** `a_bucket_that_lists_in_no_order_hides_no_segment`.
