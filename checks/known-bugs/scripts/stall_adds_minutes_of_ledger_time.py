"""docs/applications.md says that a stall adds at most a minute to the ledger's time. A row
that lives for 90 s is put, and then one of two shards is down for two minutes, while somebody posts an event every 15 s."""
from rig import *
import sys
os.environ["FUZZ_EXPIRY_MS"] = "90000"
with Rig() as rig:
    rig.write(logs=(0,), shards=(0, 1), tuning="memory_mib = 512\n[order_log]\nlanes = 1"), cli("init", "--config", rig.config), rig.start("log0", "node0", "node1")
    if until(lambda: call(PORT, "/readyz")[0] == 200, 30) is None: sys.exit(2)
    read = lambda timeout: call(PORT, "/v1/tables/t6/rows/1", timeout=timeout)[0]
    began = time.time()
    if call(PORT, "/v1/streams/a/events", json.dumps({"ops": [[6, 3, 1, 1, 1, 10, 0, 0]]}))[0] != 200 or read(10) != 200: sys.exit(2)
    rig.kill("node1")
    stalled = time.time()
    for _ in range(8):
        time.sleep(15), call(PORT, "/v1/streams/a/events", json.dumps({"ops": []}), timeout=0.2)
    rig.start("node1")
    if until(lambda: read(5) in (200, 404), 40) is None: sys.exit(2)
    status, stall = read(10), time.time() - stalled
    print(f"{'the row is still there' if status == 200 else 'BUG: the row has expired'} after a stall of {stall:.0f} s, and {time.time() - began - stall:.0f} s of running")
    sys.exit(0 if status == 200 else 1)
