"""Only the lane of shard 1 comes back old, and that shard loses its disks. Shard 0's node has run the lost epochs, but its notes name only its own lane.
So the lane takes new batches for those epochs, and the ledger goes on, or halts for another cause."""
from rig import *
with Rig() as rig:
    def need(holds, what): holds or (print("the set-up failed:", what), exit(2))
    def post(id, amount=1): return call(PORT + 1, "/v1/streams/transfers/events", transfer(id, 1, 2, amount), {"Idempotency-Key": id}, timeout=5)[0] == 200
    def pay(id): need(until(lambda: post(id), 120) is not None, f"{id} was not answered")
    rig.write(logs=(0,), shards=(0, 1), tuning="memory_mib = 512\ncheckpoint_interval_ms = 3600000\n[order_log]\nlanes = 2")
    need(cli("init", "--config", rig.config, *rig.wallets(100, 0))[0] == 0, "init")
    lane, backup, halted = rig.dir / "log0/lanes/lane-1", rig.dir / "backup", rig.dir / "store/HALTED"
    rig.start("log0", "node0", "node1"), pay("first")
    rig.kill("log0"), shutil.copytree(lane, backup), rig.start("log0")
    for round in range(10): pay(f"lost-{round}")
    rig.kill("node1", "log0"), shutil.rmtree(rig.dir / "node1"), shutil.rmtree(lane), backup.rename(lane), rig.start("log0", "node1")
    until(lambda: halted.exists() or post("new", 7), 60)
    why = halted.read_text().strip() if halted.exists() else "it has not halted"
    if "may have lost batches" in why: print("the ledger halted for the lost batches"), exit(0)
    print("BUG: a lane has lost batches that a running node has run, and the ledger does not say so:", why), exit(1)
