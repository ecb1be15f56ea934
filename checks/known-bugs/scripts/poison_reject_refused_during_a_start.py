"""A node that is starting answers `poison reject` before it has read which event crashed it. The command then denies that
any node knows the event, though `status` has just named it. This is a race, so it is tried several times."""
from rig import *
import re
with Rig() as rig:
    rig.config = rig.dir / "e/ledgerline.toml"
    rig.spawn("serve", "serve", "--dir", rig.dir / "e", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512)
    if until(lambda: call(PORT, "/readyz")[0] == 200, 120) is None: print("the ledger did not start"), exit(2)
    call(PORT, "/v1/streams/adds/events", json.dumps({"owner": 1, "by": 100, "die": "abort"}), timeout=60)
    if until(lambda: rig.running["serve"].poll() is not None, 60) is None: print("the event did not end the process"), exit(2)
    names = re.findall(r"poison reject (\d+:\d+)", rig.status())
    if not names: print("`status` named no event"), exit(2)
    rig.spawn("serve", "serve", "--dir", rig.dir / "e")
    for _ in range(20):
        code, said = cli("poison", "reject", names[0], "--config", rig.config, "--time-limit", 10, "--wait", 15)
        if "no node has found" in said: print("BUG:", said.splitlines()[-1]), exit(1)
        if code == 0: break
    print("the race was missed")
