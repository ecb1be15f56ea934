"""The folder of a running local cluster is renamed. `local down` on it reports success, and stops nothing."""
from rig import *
with Rig() as rig:
    if rig.up("--shards", 1, "--replicas", 1, "--brokers", 0, "--port-base", PORT, "--tune", "memory_mib=512")[0]: exit(2)
    (rig.dir / "c").rename(rig.dir / "moved")
    code, text = cli("local", "down", "--dir", rig.dir / "moved")
    is_missed = code == 0 and call(rig.http[0], "/healthz")[0] != 0
    rig.signal("", signal.SIGKILL)
    print(f"BUG: `local down` said `{text}`, and the node still runs" if is_missed else f"`local down` ended with {code}")
    exit(1 if is_missed else 0)
