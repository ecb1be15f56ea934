"""An endless loop that allocates 100 MiB a second. The script plays the out-of-memory killer at 800 MiB, for the node and for
the trial, and a supervisor. The event is named after 4 s, but its trial is killed, which "proves nothing"."""
from rig import *
import re
def is_too_large(pid):
    try: return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 > 800 << 20
    except OSError: return False
def children(pid):
    try: return [int(it) for task in Path(f"/proc/{pid}/task").iterdir() for it in (task / "children").read_text().split()]
    except OSError: return []
with Rig() as rig:
    rig.config, kills = rig.dir / "e/ledgerline.toml", 0
    if rig.serve("--memory-mib", 512) is None: exit(2)
    def supervise(done, seconds):
        def step():
            global kills
            if rig.running["serve"].poll() is not None or is_too_large(rig.running["serve"].pid):
                rig.kill("serve"), rig.spawn("serve", "serve", "--dir", rig.dir / "e")
                kills += 1
            for trial in children(rig.running["reject"].pid) if "reject" in rig.running else []:
                if is_too_large(trial): os.kill(trial, signal.SIGKILL)
            return done()
        return until(step, seconds)
    post = lambda timeout, **event: call(PORT, "/v1/streams/adds/events", json.dumps(event), timeout=timeout)
    post(1, ids=[1], by=100, apply="eat", n=10)
    named = lambda: re.findall(r"poison reject (\d+:\d+)", rig.status())
    for attempt in range(2):
        found = []
        if supervise(lambda: found.extend(named()) or found, 20) is None: break
        rig.spawn("reject", "poison", "reject", found[0], "--config", rig.config, "--time-limit", 10)
        supervise(lambda: rig.running["reject"].poll() is not None, 60), rig.kill("reject")
        print((rig.dir / "reject.log").read_text().splitlines()[-1])
    is_past = supervise(lambda: post(1, ids=[2], by=1)[0] == 200 and post(1, ids=[1], by=0)[1].endswith('"balance":0}'), 10) is not None
    print("the ledger is past the event" if is_past else f"BUG: the event cannot be rejected, and the node was killed {kills} times so far")
    exit(0 if is_past else 1)
