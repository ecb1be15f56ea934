# Following the documents

Each section is a review that followed some documents word for word, and then made the mistakes of a tired operator.

## The order log, reconfigurations and Kubernetes

**How it was checked.** From the documents alone, on real processes, with events posted with and without keys, and afterwards a read of every acknowledged one.
About forty runs followed the runbooks of `docs/order-log.md`, `docs/reconfiguration.md` and `docs/local-cluster.md`: with one lane and eight, groups of one, three and five,
more servers than a group, full disks, wrong clocks, two runbooks at once, commands killed half way, and stale files. The Kubernetes file ran with its own names, TLS and tokens,
and every disk was replaced in turn by the probes while its name still led nowhere. Followed exactly, no runbook lost an event. One slip did, and three answers misled.

| what was found | how it got past the tests | the fix | what catches it |
| --- | --- | --- | --- |
| Two newer disks were put back, and the restored third was not emptied. Its log had the later term, so Raft cut both true copies short, and acknowledged events were gone for good. | Only a copy that had *run on* knew what it had committed. The one test of setting aside never restarted the loser. | A copy notes once a second how far it is committed. A leader or a founder that lacks that entry has the copy set aside, and the runbook says how to take it back. | `a_newer_disk_that_is_put_back_beside_restored_ones_is_set_aside_and_not_overwritten` |
| `order-log apply` returned while a successor with its predecessor's name was still empty. The runbook goes on to the next server then. | It compared the voters' names, and the tests' logs are copied in milliseconds. | It waits until the copy of each listed server that answers has a vote. | `a_change_of_servers_is_not_done_while_a_successor_of_the_same_name_is_empty` |
| With the file from before a resize, `status` called a shard's only node safe to restart, and left out dead nodes. | Old files were tested only for log servers. | `status`, `skip-input` and `results release` take the nodes from the checkpoint store. | `status_with_an_old_file_goes_by_the_ledgers_own_layout` |
| With an old file, `recover --without` also removed a healthy server, and took five copies down to three. | It applies the file if every listed server runs, and the tests' files were current. | It applies no file that lacks a server which was not named. | `going_on_without_a_server_removes_no_other_though_the_file_is_old` |

The documents now also say how to bring back a shard whose machines are all gone, and in which order to scale a StatefulSet down. A log server gives each reason
for waiting once, and no longer for every lane.

**Options for the first.** Setting aside every copy whose tail is cut would make each ordinary failover cost a disk. Giving the note to Raft, or to raft-log's own
`commit`, would have them trust it: Raft would skip the comparison of those entries, and raft-log would refuse the cut that installing a snapshot can need. So the note lies beside the
snapshot, where only reports read it. It costs at most one fsync a second for each lane, and misses a copy that is ahead by less than its last second.

**Left as it is.** A machine with a wrong clock, a node and one of only two remaining log servers makes that one node refuse right times, since two clocks cannot outvote one.
`recover --without` takes 10 to 20 s if the lost server hangs instead of refusing connections.
