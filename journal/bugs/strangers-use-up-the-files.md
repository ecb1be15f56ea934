# Silent strangers made log servers exit, with the advice to empty their folders

**How it showed.** With a limit of 4,096 open files, connections that sent nothing made a log server exit at its next segment. Its last words advised an empty folder, which on a majority would have lost data.

**The cause.** The bounds on connections were constants, above the limit. Any error but a full disk or damage counted as a bad disk. And a failed read of `disk-id` drew a new id, which declares the copy incomplete.

**The fix.** Every port takes at most [a share of the limit](../../docs/reference/limits.md#limits-on-each-port). That also holds when the HTTP port empties its backlog after a pause, which had no bound.
A shortage of files, memory or threads is a kind of error of its own (`security/src/resources.rs`). A log server's copy waits and opens again, and at a start the error names the limit.
The advice for a bad disk now says first to check that the others have a majority. Only a missing or garbled `disk-id` draws a new one.

Its like: the embedded order log waits when it cannot begin a segment, and no longer calls a folder missing or unused that it cannot list. A node fails to start, where it took `last-read` or `order-log.end` for empty.
The state store no longer takes such an error for corrupt tables. Those three files were reasoned, and have no test of their own.

**What it costs.** A node needs a limit of 32,768 for all 8,192 connections. A copy that meets a shortage rejoins its group as after a restart.

**The tests.** `silent_strangers_leave_a_server_its_files`, `silent_strangers_leave_the_ledger_its_files`, `servers_that_run_out_of_files_wait_for_some_and_lose_nothing`,
`a_failed_read_of_its_identity_does_not_make_a_disk_count_as_lost`, `a_shortage_is_taken_neither_for_damage_nor_for_a_bad_disk`, `a_lack_of_open_files_is_taken_neither_for_a_bad_disk_nor_for_a_lost_log`.

**The attack.** With a soft limit of 1,024, nodes and log servers raise it before they take their shares. With a hard limit of 4,096 the tests of hostile clients pass, but for one whose own process opens 8,000 connections.
The backlog after a pause was bounded by files and not by memory, which is [a bug of its own](tls-strangers-outgrow-memory.md). The three files without a test were read again, and not tried.
