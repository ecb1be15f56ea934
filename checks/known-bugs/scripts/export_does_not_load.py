"""An export that succeeds, and that the binary which made it cannot load."""
from rig import *
CASES = [("the binary also holds a version 2, which adds a column and is not yet active", "plain1", "plain2", {"balance": 1}),
         ("a table is named `export`", "export", "export", {"balance": 1}),
         ("an enum is renamed only for serializing", "renamed", "renamed", {"state": "Open"})]
refused = 0
for what, first, then, row in CASES:
    with Rig() as rig:
        os.environ["APP"] = first
        if cli("--help")[0]: continue  # `build` refuses it, which is a cure too.
        if rig.serve("--memory-mib", 512) is None: exit(2)
        if "applied" not in call(PORT, "/v1/streams/swaps/events", json.dumps({"key": 1, "row": row}))[1]: continue
        rig.kill("serve")
        os.environ["APP"] = then
        if cli("snapshot", "export", "--config", rig.dir / "e/ledgerline.toml", "--out", rig.dir / "x")[0]: exit(2)
        code, text = cli("serve", "--dir", rig.dir / "new", "--from", rig.dir / "x", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512, timeout=5)
        print(f"{what}:", "loads" if code is None else text.splitlines()[-1].replace(str(rig.dir), ""))
        refused += code is not None
print(f"BUG: {refused} exports cannot be loaded" if refused else "every export loads")
exit(1 if refused else 0)
