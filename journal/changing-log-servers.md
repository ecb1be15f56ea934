# Probes, replaced log servers, and going on without one

Three ordinary operations lost events or stalled the ledger. `tools/cli/tests/log_server_changes.rs` now does each as an operator's script would, and
before the change
six of its seven tests failed and the other never ended.

## An empty server was ready

**Problem.** `/readyz` meant "no lane that I hold is behind", which is true of a server that holds none. A rolling replacement that waited for it wiped all
three disks within a second, and lost 463 of 1,325 acknowledged events.

**How it got past the tests.** They all waited for `COUNTING` or counted the lanes themselves. Only the Kubernetes files went by the probe, and nothing runs those.

**Options.**

| option | why not, or why |
| --- | --- |
| Expect the lanes that the configuration file implies. | With more servers than copies, the placement depends on its history, which the file does not have. |
| Remember the lanes on the disk. | The disk is what was wiped. |
| **Every lane is needed until its leader says that it is assigned elsewhere.** | Not knowing means not ready. With as many servers as copies, nobody has to be asked. |

An empty server is ready only while the checkpoint store says that the lanes were never created. Our Kubernetes files would start without that exception,
but a rollout that waits for the log servers before it starts the nodes would not.

**Relatives.** `counts` came from the last membership that a copy had seen, so a server that was cut off or far behind counted for ever. It now lapses 2 s
after the copy was last up to date. An idle node that was cut off from the log servers or from another shard stayed ready too, since only an epoch that
waited could show it. It now looks at its connections.

## After every server was replaced, the next replica found none

**Problem.** Only a running client knew of the new servers. A reconfiguration or a state sync made a new client from the file as the node had read it at its start.

**How it got past the tests.** One test replaced all servers under one client. The cluster's test replaced only one.

**Options.** Keeping the client for the life of the process cures the report, but not a node that slept through the change, a restart with an old file, or
`status`. Reading the file again helps only once somebody has copied it. So **the checkpoint store records the servers,** in the object that already marked
the lanes as created. It also lists the former names and addresses. A file's address gives way only if it is among those. Trying the groups' addresses
whenever the file's fails would be shorter, but would let a process walk around a proxy, and with it around every cut in our fault tests.

## With one server dead, another's restart stopped the ledger

**Problem.** The wait is right, as the restarted disk may be old ([order-log-restarts](order-log-restarts.md)). But guarantee 7 promised progress with any
majority running, nothing warned of the restart, and the ways out needed the dead server's name and address, or stopped nodes and `--accept-data-loss`.

**How it got past the tests.** They asserted the wait, and then always brought the third server back where it had been.

**The choice.** `order-log recover --without NAME` is one more kind of terms for the code that founds a group again: the named server is taken for an empty disk.
A list of banned disks would be a new concept in every snapshot. Instead the founder writes a new assignment, without that server, ahead of the new membership.
A leader takes in only assigned servers, and a server that finds its lane gone already lets go of it. It now keeps the files if it was down meanwhile. All lanes
are tried before any is changed, so that a refusal leaves the return of the missing server enough.

**Wrong guesses.** The new group first took the next term, as after a power cut. But if the remaining disks were old, the server that was given up had later
terms, and at the next restart of all it founded the group again, with itself in it. The term now jumps, as it does when data loss is accepted.
"Was down meanwhile" was first judged by whether the copy had woken in this process. A server that was only cut off has, and would have
deleted its copy. It now goes by whether the copy's own log has the new assignment.

**What catches their kind.** Those tests, the two scenarios of going on without servers in `crates/order-log/tests/log/restarts.rs`, the planted bugs
`a-server-that-is-cut-off-stays-ready` and `a-server-is-given-up-beside-an-empty-one`, and the cluster simulator's operator. The change is `a39fe66`.
