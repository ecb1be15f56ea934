# The sink never caught up after changed results were accepted

**It is open.** `kafka_readers_outlast_changes_of_history` failed once, on a busy machine, at 8bb60fd5. It had passed at 2df7597c. The test is unchanged, and 16 further runs did not show it.

**How it showed.** After `results accept-changes`, the sink saw the new history, loaded the snapshot of epoch 12, and said that it followed the feed. Ten payments ran meanwhile. Four minutes later its
copy still did not equal the export of epoch 25. Neither it nor the nodes logged an error. It is not known whether the copy was only behind, or had wrong rows.

**A guess.** Kafka still holds the abandoned history's changes. If the snapshot's counts differ from the later markers' by those, `Feed::last_changes` waits for records that never come, and says nothing.
To try that, make the sink load a snapshot from just after the replay.
