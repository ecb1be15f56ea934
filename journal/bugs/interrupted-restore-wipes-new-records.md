# The remains of an interrupted restore made retention delete new records

**Found by** an independent test of backups, by a model. Its script is `interrupted_restore_wipes_new_records`.

**How it showed.** A restore was interrupted, and an earlier moment was restored into the same store. With a retention of 30 s, 6 to 9 of 20 new results were left after 7 to 9 s.

**Cause.** A restore copies segments early, and nothing removed those of an earlier attempt. They had old times and later epochs, and retention cuts at the highest epoch that is too old.

**Fix.** Whoever creates a ledger deletes the segments beyond its first checkpoint. It lists them before the identity is written, and deletes them afterwards, so the loser of a race harms no ledger.

**What it costs.** Creating a ledger takes two more listings.

**What is left.** The segments stay if the creator dies, or the store fails, between writing the identity and deleting them. Ledgers that exist already are not cleaned.

**Test.** `a_restore_deletes_the_later_segments_of_an_interrupted_one`.
