"""Later versions that `build` should refuse, and accepts. After `version activate`, old rows read as other values or
not at all, and the ledger cannot be exported. $APP picks the versions."""
from rig import *
CASES = {
    "enum": ("a variant is removed, and kept as an alias", "id,status,balance\n1,Dormant,5\n2,Frozen,5\n"),
    "added": ("a column without a default is added behind one that validates", "id,currency,balance\n1,USD,5\n2,EUR,5\n"),
    "ip": ("a column changes from Ipv4Addr to IpAddr", "id,address,balance\n1,10.0.0.1,5\n2,0.1.2.3,300\n"),
    "text": ("a column changes from String to Ipv4Addr", "id,address,balance\n1,10.0.0.1,5\n2,n/a,5\n"),
}
bad = []
for name, (what, rows) in CASES.items():
    with Rig() as rig:
        config, look = rig.dir / "e/ledgerline.toml", lambda: [call(PORT, "/v1/streams/swaps/events", json.dumps({"key": key}))[1].split('"status":', 1)[-1] for key in (1, 2)]
        (rig.dir / "t").mkdir(), (rig.dir / "t/rows.csv").write_text(rows)
        os.environ["APP"] = name + "1"
        if rig.serve("--memory-mib", 512, "--from", rig.dir / "t") is None: exit(2)
        before = look()
        rig.kill("serve", how=signal.SIGTERM)
        os.environ["APP"] = name + "2"
        if cli("--help")[0]:
            print(f"{what}: refused")
            continue
        if rig.serve() is None: exit(2)
        activated, after = cli("version", "activate", "--config", config)[1].splitlines()[-1], look()
        code, text = cli("snapshot", "export", "--config", config, "--out", rig.dir / "x")
        print(f"{what}: {activated}\n  before: {before}\n  after:  {after}\n  export: exit {code}: {text.splitlines()[-1].strip()}")
        bad += [name] * (before != after and (name == "enum" or "encoding_failed" in str(after) or code != 0))
print(f"BUG: these upgrades were accepted, and misread old rows: {bad}" if bad else "no upgrade misread a row")
exit(1 if bad else 0)
