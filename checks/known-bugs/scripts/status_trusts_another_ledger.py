"""An embedded ledger is stopped, and another one listens on its port. `status` calls the stopped one ready."""
from rig import *
with Rig() as rig:
    if rig.serve("--memory-mib", 512) is None: exit(2)
    rig.kill("serve"), rig.spawn("other", "serve", "--dir", rig.dir / "other", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512)
    if until(lambda: call(PORT, "/readyz")[0] == 200, 60) is None: exit(2)
    code, text = cli("status", "--config", rig.dir / "e/ledgerline.toml")
    print("BUG: `status` ended with 0 for a ledger that does not run" if code == 0 else text)
    exit(1 if code == 0 else 0)
