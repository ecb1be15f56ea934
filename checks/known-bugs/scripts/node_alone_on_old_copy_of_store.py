"""The checkpoint store is moved, and one node keeps its old file. It comes back only while its sibling is down, so the
two never compare their stores. It saves checkpoints only to the abandoned copy and trims the order log, with no alert.
Once that copy is deleted, the new store can never catch up."""
from rig import *
import sys
sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.stdout.flush(), os._exit(2))  # The set-up failed.
with Rig() as rig:
    rig.write(tuning="memory_mib = 512\ncheckpoint_interval_ms = 3600000\n[order_log]\nlanes = 2")
    cli("init", "--config", rig.config, *rig.wallets(10000, 0)), rig.start("log0", "log1", "log2", "node0", "node1")
    ready = lambda seconds, *nodes: until(lambda: all(call(PORT + n, "/readyz")[0] == 200 for n in nodes), seconds) is not None
    pay = lambda node: '"applied"' in call(PORT + node, "/v1/streams/transfers/events", transfer(str(uuid.uuid4()), 1, 2, 1))[1]
    if not ready(120, 0, 1): exit(2)
    applied = pay(0)
    rig.kill("node0", "node1"), shutil.copytree(rig.dir / "store", rig.dir / "moved")
    shutil.copy(rig.config, old := rig.dir / "old.toml"), rig.config.write_text(old.read_text().replace('"store"', '"moved"'))
    rig.start("node0")
    if not ready(120, 0): exit(2)
    applied += pay(0)
    rig.kill("node0"), rig.spawn("node1", "node", "--config", old, "--name", "node1")
    if ready(60, 1):
        for _ in range(8): applied += pay(1); call(PORT + 1, "/v1/checkpoints", b"", timeout=60), time.sleep(1)
    rig.kill("node1"), shutil.rmtree(rig.dir / "store"), rig.start("node0", "node1")
    is_whole = ready(30, 0, 1) and json.loads(call(PORT, "/v1/tables/wallets/rows/2")[1])["balance"] >= applied
    print(f"all {applied} transfers are there" if is_whole else f"BUG: {applied} transfers were answered, and no node can run from the new store")
    exit(0 if is_whole else 1)
