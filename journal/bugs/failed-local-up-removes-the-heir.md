# A failed `local up` removed the ledger that had taken over

**Who found it.** A review of failing over, by a model. It has no script.

**How it showed.** A node's folder was on a disk that was not mounted, so `local up --from-backup` failed after its restore. A repeat was
refused, as "another" ledger had taken over.

**The cause.** A first start that fails removes its cluster, with the token by which the backup knows its heir.

**The fix.** Once `init` has restored the end of a fenced backup, a failure stops the cluster and keeps it. The repeat starts it.
If `init` itself dies between recording the heir and its last writes, the refusal still comes, and names the file to delete.

**Its cost.** Such a failure leaves the cluster's folder behind.

**The test.** `a_local_cluster_that_has_taken_over_outlasts_a_failed_start`. It was seen to fail without the fix.
