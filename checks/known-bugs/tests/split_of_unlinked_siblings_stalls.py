"""A node's file has a mistyped `mesh` address for its sibling. A resize that gives each its own shard is approved, and stalls.

`check_new_links` in crates/runtime/src/reconfiguration.rs probes only the links of newcomers. The control has no mistake.
"""

from rig import IS_CONTROL, PORT, Rig, are_ready, eventually, is_answered, must, until, verdict

with Rig() as rig:
    rig.write(logs=[0], shards=(0, 0), tuning="memory_mib = 512")
    must("init", "--config", rig.config)
    own = rig.config.with_name("own.toml")
    own.write_text(rig.config.read_text().replace(f":{PORT + 21}", f":{PORT + (21 if IS_CONTROL else 31)}"))
    rig.start("log0", "node1")
    rig.spawn("node0", "node", "--config", own, "--name", "node0")
    eventually(lambda: are_ready(0, 1) and is_answered(1), "the ledger runs")
    rig.write(logs=[0], shards=(0, 1), tuning="memory_mib = 512")
    rig.spawn("apply", "layout", "apply", "--config", rig.config)
    is_bug = until(lambda: not until(lambda: is_answered(1, 1), 30), 40)
    verdict(is_bug, "no event was answered for 30 s" if is_bug else "events are answered")
