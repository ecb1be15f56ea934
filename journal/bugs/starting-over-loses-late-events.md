# Starting over lost the events that were acknowledged after its export

**How it showed.** The export printed `No node runs`. A supervisor then restarted a node, or a node whose HTTP port was out of reach had run all along.
It acknowledged 20 more events, and the new ledger lacked them, with no flag and no error. `init` also took last week's backup.

**The cause.** An absence was taken for an ending. A TCP probe stood for "no node runs", and nothing kept the old ledger from going on.

**The fix.** `snapshot export --final` ends the ledger by a reconfiguration to a configuration in which no node may run. Lane 0 marks its epoch in the order log,
and no replica answers beyond that mark, whether or not the command has reached it. (`ledgerline/src/ending.rs`) The export then says that it is final.
`init` refuses to continue a cluster from any other export or checkpoint without `--accept-missing-events`. A plain export does not end a stopped ledger,
since it may be a backup.

**What it costs.** The runbook has a new flag, and the end cannot be undone. Restoring a backup needs the flag that names the loss. So does a mere copy of a
cluster without Kafka, which cannot be told from a successor, and an export in the older format. `serve --from` and `local up --from` still take any export.
An older binary does not know of the end, so all nodes must be upgraded first.

**The test.** `starting_over.rs` in the `init` suite. One test sends requests throughout to a node that the command cannot reach. Against the old binary, two
fail because `init` takes a backup, and two only for want of the flag. Once in about 200 runs, on a machine that was short of ports, `--final` failed with a message that
was not kept. A replaying node could find its mesh port taken, so a replay now tries again with other ports.

**The attack.** With 1,500 free ports and a process that kept taking 300 of them, 9 of 36 replays failed at 61cd04c, and none of 32 with the retry. On a loaded machine, 1,740 more
replays, half of them final, all passed. So the port is the likely cause of that one failure. The end also held for an embedded ledger, running or stopped; for a ledger of 61cd04c whose
log servers had restarted, with the command killed just after its verdict; and under load with one replica of each shard paused across it, where none of 1,734 answers was missing.
