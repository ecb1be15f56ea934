"""An event ends the process by `exit`, or has it killed at once, as the out-of-memory killer would. The script plays a supervisor.
No event is ever named, and `poison reject` refuses even the right name, so the ledger never runs again. An event that aborts is
the control."""
from rig import *
import re
def gets_past(how):
    with Rig() as rig:
        rig.config, deaths = rig.dir / "e/ledgerline.toml", []
        if rig.serve("--memory-mib", 512) is None: print("the set-up failed: no start"), exit(2)
        def supervise(done, seconds):
            def step():
                if rig.running["serve"].poll() is not None: deaths.append(rig.running["serve"].returncode), rig.spawn("serve", "serve", "--dir", rig.dir / "e")
                return done()
            return until(step, seconds) is not None
        post = lambda **event: call(PORT, "/v1/streams/adds/events", json.dumps(event), timeout=2)
        last = json.loads(post(owner=1, by=1)[1])
        post(owner=1, by=100, die=how)
        names = []
        # `status` names it sooner, from a file, but that is another bug: see poison_reject_refused_during_a_start.py.
        supervise(lambda: names.extend(re.findall(r"poison reject (\d+:\d+)", call(PORT, "/v1/status")[1])) or names, 20)
        rig.spawn("reject", "poison", "reject", (names or [f"{last['epoch'] + 1}:{last['position']}"])[0], "--config", rig.config, "--time-limit", 10, "--wait", 15)
        supervise(lambda: rig.running["reject"].poll() is not None, 40)
        is_past = supervise(lambda: post(owner=1, by=0)[1].endswith('"balance":1}'), 8)
        print(f"{how}: named: {names}; {len(deaths)} deaths; the ledger {'goes on' if is_past else 'is down'}; poison reject: {(rig.dir / 'reject.log').read_text().splitlines()[-1:]}")
        return is_past
if not gets_past("abort"): print("the set-up failed: the control was not rejected"), exit(2)
bad = [how for how in ("exit", "kill") if not gets_past(how)]
print(f"BUG: the ledger crashes in a loop, and the event cannot be rejected, for {bad}" if bad else "every such event could be rejected")
exit(1 if bad else 0)
