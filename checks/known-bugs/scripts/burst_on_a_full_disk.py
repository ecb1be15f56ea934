"""Two shards have memory_mib = 512, and cannot write the payloads that they keep for each other, as on a full disk.
One legal batch only reads: each event reads 100 of 1,100 rows of 64 KB."""
from rig import *
import re, threading
MEMORY, NODES = 512, ("node0", "node1")
event = lambda table, kind, first, count: json.dumps({"ops": [[table, kind, first, 1, count, 1100, 0, 64000]]})
post = lambda events: call(PORT, "/v1/streams/a/batch", "\n".join(events), timeout=120)[0]
with Rig() as rig:
    rig.write(logs=(0,), shards=(0, 1), tuning=f"memory_mib = {MEMORY}\n[order_log]\nlanes = 1")
    cli("init", "--config", rig.config), rig.start("log0", *NODES)
    if until(lambda: call(PORT, "/readyz")[0] == 200, 120) is None: print("the cluster did not start"), exit(2)
    for first in range(0, 1100, 100):
        if until(lambda: post([event(1, 3, first, 100)]) == 200, 120) is None: print("the rows were not written"), exit(2)
    # Small events make batches as large as they get.
    for _ in range(8): post([event(0, 0, 0, 1)] * 4000)
    call(PORT, "/v1/checkpoints", b"", timeout=60)
    for node in NODES:
        kept = rig.dir / node / "kept"
        if until(lambda: shutil.rmtree(kept, ignore_errors=True) or os.system(f"echo > {kept}") == 0, 60) is None: exit(2)
    statuses = [Path(f"/proc/{rig.running[node].pid}/status") for node in NODES]
    peak = lambda: max([int(it) >> 10 for status in statuses for it in re.findall(r"VmHWM:\s*(\d+)", status.read_text())], default=0)
    threading.Thread(target=post, args=([event(1, 0, 100 * n % 1100, 100) for n in range(400)],), daemon=True).start()
    if until(lambda: peak() > MEMORY * 1.25, 120) is None: print(f"the peak was {peak()} MiB"), exit(0)
    print(f"BUG: with memory_mib = {MEMORY}, a node passed {peak()} MiB"), exit(1)
