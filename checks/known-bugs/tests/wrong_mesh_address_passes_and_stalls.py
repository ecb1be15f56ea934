"""A running node's file has a mistyped `mesh` address for a newcomer. `layout apply` is approved, and the ledger stalls.

`Watch::check_newcomers` in crates/runtime/src/reconfiguration.rs probes only the HTTP address. The control has no mistake.
"""

from rig import IS_CONTROL, PORT, Rig, are_ready, eventually, is_answered, must, until, verdict

with Rig() as rig:
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512")
    must("init", "--config", rig.config)
    rig.write(logs=[0], shards=(0, 1), tuning="memory_mib = 512")
    right = rig.config.read_text()
    if not IS_CONTROL:
        rig.config.write_text(right.replace(f":{PORT + 21}", f":{PORT + 31}"))
    rig.start("log0", "node0")
    eventually(lambda: are_ready(0) and is_answered(0), "the ledger runs")
    rig.config.write_text(right)
    rig.start("node1")
    rig.spawn("apply", "layout", "apply", "--config", rig.config)

    def is_stalled():
        return not until(lambda: is_answered(0, 1), 30)

    is_bug = until(is_stalled, 40)
    print(rig.log("apply"))
    verdict(is_bug, "no event was answered for 30 s" if is_bug else "events are answered")
