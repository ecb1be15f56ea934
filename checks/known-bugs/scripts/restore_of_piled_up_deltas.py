"""A restore reads all unmerged deltas side by side, and holds a block of each. They pile up only if merges fail for thousands of
checkpoints, so this makes the pile by copying one delta's document to every epoch that it spans. That changes no row."""
from rig import *
import re
MEMORY, DELTAS = 512, 5000
with Rig() as rig:
    def serve(*words):
        rig.spawn("serve", "serve", "--dir", rig.dir / "e", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", MEMORY, *words)
    is_up = lambda: call(PORT, "/v1/tables/wallets/rows/1")[0] == 200
    def post(path, body):
        if call(PORT, path, body, timeout=120)[0] != 200: print("a request failed"), exit(2)
    serve(*rig.wallets(10**9, 0))
    if until(is_up, 120) is None: print("the ledger did not start"), exit(2)
    rig.kill("serve")
    config = rig.dir / "e/ledgerline.toml"
    config.write_text(config.read_text().replace("[tuning]", "[tuning]\ncheckpoint_interval_ms = 600000")), serve()
    if until(is_up, 120) is None: print("the ledger did not start"), exit(2)
    post("/v1/streams/transfers/batch", b"\n".join(transfer(uuid.uuid4().hex * 2, 1, 2, 1) for _ in range(4000)))
    for n in range(DELTAS): post("/v1/streams/transfers/events", transfer(f"t{n}", 1, 2, 1))
    post("/v1/checkpoints", ""), rig.kill("serve"), shutil.rmtree(rig.dir / "e/store")
    part = min(rig.dir.glob("e/checkpoints/parts/*.json"))
    epochs, document = int(part.name[:20]), part.read_bytes()
    if epochs < DELTAS: print("a checkpoint came early"), exit(2)
    part.unlink()
    for epoch in range(epochs): part.with_name(f"{epoch + 1:020}_{epoch}_0000-4096.json").write_bytes(document)
    serve()
    status = Path(f"/proc/{rig.running['serve'].pid}/status")
    peak = lambda: max([int(it) >> 10 for it in re.findall(r"VmHWM:\s*(\d+)", status.read_text())], default=0)
    # The copies repeat the part's keys, so the start fails once the tables are restored.
    is_restored = lambda: f"restored the tables epoch={epochs}" in (rig.dir / "serve.log").read_text()
    if until(lambda: peak() > MEMORY * 1.25 or is_restored(), 240) is None: print("the restore did not end"), exit(2)
    reached = peak()
    if reached <= MEMORY * 1.25: print("the restore kept within the bound"), exit(0)
    print(f"BUG: with memory_mib = {MEMORY}, a restore of {epochs} deltas passed {reached} MiB"), exit(1)
