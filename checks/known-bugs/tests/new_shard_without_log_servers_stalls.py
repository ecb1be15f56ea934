"""A resize is approved though its new shard reaches no log server, and no event is answered after the switch.

`layout apply` tries only the links between nodes. The control cuts no link.
"""

from rig import IS_CONTROL, PORT, Rig, cut_off, eventually, fetch_json, is_answered, need, until, verdict


def has_switched() -> bool:
    return bool(fetch_json(PORT, "/v1/status")["configuration"])


with Rig() as rig:
    rig.write(logs=[0], shards=(0,), tuning="memory_mib = 512")
    rig.create(*rig.wallets(100, 0))
    eventually(lambda: is_answered(0), "the ledger runs")
    rig.write(logs=[0], shards=(0, 1), tuning="memory_mib = 512")
    if not IS_CONTROL:
        cut_off("node1", PORT + 40)
    rig.start("node1")
    rig.spawn("apply", "layout", "apply", "--config", rig.config)
    if not until(has_switched, 60):
        need(is_answered(0), rig.log("apply"))
        verdict(False, "the resize was held back, and events are answered")
    is_bug = not until(lambda: is_answered(0, 1), 20)
    verdict(is_bug, "no event was answered for 20 s after the switch" if is_bug else "events are answered")
