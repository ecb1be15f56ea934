# One empty controller disk brought all of Kafka down

**How it showed.** One of three controllers was down while a broker failed. Then everything crashed, and a second controller lost its disk. Those two started first, and elected the one that was behind, in an epoch that the third had led.
When the third and the brokers came, two controllers and two brokers exited with fatal faults, and none of 20 acknowledged events could be read.

Two smaller bugs showed beside it. A controller that had led and came back empty exited, when another told it that it was the leader. And with its only controller wiped, a cluster's brokers renamed every partition as stray.

**The cause.** With a fixed list of voters, Kafka cannot tell a controller that has lost its log from a new one, and an empty log votes for anybody. Our launcher formats any empty folder with the same cluster id.

**The fix.** In a [mended](../../docs/how-to/patch-kafka.md) Kafka 4, an empty controller votes only once every other has asked for its vote, and then only for the best of their logs. So the survivor also wins if two disks are lost.
One that is told that it leads goes on to the next epoch. `local up` refuses to start brokers that have data if no controller has any.

**What it costs.** A new cluster needs all its controllers for its first election, which can take one election timeout longer. After a lost disk, a controller that is down for good must be started on an empty one. `kafka mend` writes a third jar.

**What is left.** By reasoning, a controller that has fetched only a part of the log votes by that part, which lasts for moments. One that is put back from a backup is not noticed, and the guarantees assume that none is.
`local broker` cannot see the controllers' folders, so it still lets a new, lone controller have its partitions renamed. They are not deleted, and the nodes raise `topic_lost`.

**The test.** `an_empty_controller_elects_nobody_until_it_has_heard_from_all_and_then_the_best` in `tools/local/tests/servers.rs`, and the end of `up_restarts_whatever_is_down_and_down_keeps_the_data`.

**The attack.** `local up` brought a ledger back after two of three controllers were wiped while it ran, and after everything crashed and a controller and a broker were wiped. It refused when all three were wiped.
`scripts/machines.sh` starts every controller without waiting for another, so it meets no new wait. A controller with a part of the log was not staged.
