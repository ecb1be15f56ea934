"""An event never returns, and five clients go on posting events of 150 keys each,
none of which runs. Nothing that is out depends on the event, so `poison reject` must get the ledger going again."""
from rig import *
import re, sys, threading
CLIENTS, KEYS, MEMORY = int(os.environ.get("CLIENTS", 5)), int(os.environ.get("KEYS", 150)), int(os.environ.get("MEMORY", 1024))
event = lambda first, count, **more: json.dumps({"ops": [[0, 1, first, 1, count, 10**6, 0, 0]], **more})
post = lambda body, timeout: call(PORT, "/v1/streams/a/batch", body, timeout=timeout)[0]
with Rig() as rig:
    rig.write(logs=(0,), shards=(0,), tuning=f"memory_mib = {MEMORY}"), cli("init", "--config", rig.config), rig.start("log0", "node0")
    if until(lambda: call(PORT, "/readyz")[0] == 200, 30) is None: sys.exit(2)
    for _ in range(40): post(event(1, 1), 10)
    call(PORT, "/v1/checkpoints", b""), post(event(1, 1, end=10), 0.5)
    # Each request has more events than seven batches take, and goes to the lane that its key hashes to.
    body = "\n".join(event(n, KEYS) for n in range(4000))
    for _ in range(CLIENTS): threading.Thread(target=post, args=(body, 5)).start()
    named = lambda: re.search(r"poison reject (\d+:\d+)", rig.status())
    if until(named, 20) is None: sys.exit(2)
    name, released = named()[1], lambda: [epoch for _, epoch in json.loads(call(PORT, "/v1/status")[1])["engine"]["released"]]
    print(f"event {name} hangs; each lane has released up to epoch {released()}")
    for attempt in range(3):
        code, text = cli("poison", "reject", name, "--config", rig.config, "--time-limit", 10, "--wait", 20)
        print(f"poison reject {name}: exit {code}: {text.splitlines()[-1]}")
        if code == 0: break
    print("the event was rejected" if code == 0 else "BUG: the event cannot be rejected, though no result has left since it hung")
    sys.exit(0 if code == 0 else 1)
