"""A healthy event takes 6 s, and an event that never returns follows it before the next checkpoint. While a case
is open, a call that lasts 4 s restarts the replica, so the replay never gets past the slow event, and `poison reject`
fails for ever. With the argument `cluster`, it runs 1 shard of 2 replicas."""
from rig import *
import re, sys, threading
with Rig() as rig:
    if "cluster" in sys.argv:
        rig.write(tuning="memory_mib = 768"), cli("init", "--config", rig.config), rig.start("log0", "log1", "log2", "node0", "node1")
        if until(lambda: call(PORT, "/readyz")[0] == call(PORT + 1, "/readyz")[0] == 200, 30) is None: exit(2)
    else:
        rig.config = rig.dir / "e/ledgerline.toml"
        if rig.serve("--memory-mib", 768) is None: exit(2)
    post = lambda timeout=20, **event: call(PORT, "/v1/streams/adds/events", json.dumps(event), timeout=timeout)
    post(ids=[1], by=1), call(PORT, "/v1/checkpoints", b"")
    print("the slow event:", post(ids=[1], by=10, apply="sleep", n=6000))
    post(ids=[1], by=100, apply="hang", timeout=1)
    named = lambda: re.findall(r"poison reject (\d+:\d+)", rig.status())
    if until(named, 20) is None: exit(2)
    event = named()[-1]
    for wait in (40, 80):
        code, text = cli("poison", "reject", event, "--config", rig.config, "--time-limit", 10, "--wait", wait, timeout=120)
        print(f"poison reject {event} --wait {wait}: exit {code}: {text.splitlines()[-1]}")
        if code == 0: break
    log = (rig.dir / ("node0.log" if "cluster" in sys.argv else "serve.log")).read_text()
    print("restarts of the replica:", log.count("replaying from the last checkpoint"))
    answer = post(ids=[1], by=1000)
    print(f"the ledger goes on: {answer}" if '"balance":1011' in answer[1] else f"BUG: the poison event cannot be rejected, and the ledger stays stalled: {answer[0]}")
    exit(0 if '"balance":1011' in answer[1] else 1)
