"""One replica of two is dead, and the log servers restart with their disks whole. No event is answered until that node returns, or an operator gives it up."""
from rig import *
with Rig() as rig:
    def need(holds, what): holds or (print("the set-up failed:", what), exit(2))
    def post(node, id): return call(PORT + node, "/v1/streams/transfers/events", transfer(id, 1, 2, 1), {"Idempotency-Key": id}, timeout=5)[0] == 200
    rig.write(logs=(0,), tuning="memory_mib = 512\n[order_log]\nlanes = 1")
    need(cli("init", "--config", rig.config, *rig.wallets(10, 0))[0] == 0, "init")
    rig.start("log0", "node0", "node1")
    need(until(lambda: post(1, "first"), 120) is not None, "no start")
    rig.kill("node1", "log0"), rig.start("log0")
    need(until(lambda: post(0, "second") or "--without node1" in rig.status(), 120) is not None, "the ledger neither answers nor says why")
    if until(lambda: post(0, "second"), 10) is not None: print("the ledger went on"), exit(0)
    print("BUG: with a live replica and a whole order log, the ledger waits for a dead node"), exit(1)
