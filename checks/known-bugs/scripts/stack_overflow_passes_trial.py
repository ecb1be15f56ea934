"""An event overflows a node's stack by a little. The trial has the same 8 MiB, but fewer of the engine's frames beneath
the call, so `poison reject` finds it healthy, and the node crashes on it again, for ever."""
from rig import *
import re
with Rig() as rig:
    rig.config = rig.dir / "e/ledgerline.toml"
    def crashes(depth):
        rig.kill("serve"), shutil.rmtree(rig.dir / "e", ignore_errors=True)
        if rig.serve("--memory-mib", 512) is None: exit(2)
        return call(PORT, "/v1/streams/adds/events", json.dumps({"ids": [1], "by": 1, "apply": "recurse", "n": depth}))[0] != 200
    fits, overflows = 0, 1 << 20
    while overflows - fits > 1:
        middle = (fits + overflows) // 2
        fits, overflows = (fits, middle) if crashes(middle) else (middle, overflows)
    if not crashes(overflows): exit(2)
    for attempt in range(3):
        rig.kill("serve"), rig.spawn("serve", "serve", "--dir", rig.dir / "e"), time.sleep(3)
        named = []
        if until(lambda: named.extend(re.findall(r"poison reject (\d+:\d+)", rig.status())) or named, 30) is None: exit(2)
        event = named[0]
        code, text = cli("poison", "reject", event, "--config", rig.config)
        time.sleep(3)
        print(f"depth {overflows}: exit {code}:", [it for it in text.splitlines() if "rejected" in it], "node's exit:", rig.running["serve"].poll())
        if rig.running["serve"].poll() is None: print("the ledger is past the event"), exit(0)
    print("BUG: the event crashes the node, and cannot be rejected")
    exit(1)
