"""Nothing reads a base until a merge replaces it, which for a large table can take hours. So one flipped bit in it raises no
alert, and the rows are lost as soon as the running ledger's own copy is."""
import random
from rig import *
# Random balances do not compress, so the base is too large to be merged with every few deltas.
BALANCES = [random.randrange(1, 2**40) for _ in range(500_000)]
with Rig() as rig:
    rig.spawn("serve", "serve", "--dir", rig.dir / "e", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512, *rig.wallets(*BALANCES))
    row = lambda: call(PORT, "/v1/tables/wallets/rows/1")[0]
    if until(lambda: row() == 200, 120) is None: print("the ledger did not start"), exit(2)
    base = max(rig.dir.glob("e/checkpoints/data/*/*_base_*.rows"), key=lambda it: it.stat().st_size)
    content = bytearray(base.read_bytes())
    content[len(content) // 2] ^= 1
    base.write_bytes(content)
    for n in range(30):
        call(PORT, "/v1/streams/transfers/events", transfer(f"t{n}", 1, 2, 1)), call(PORT, "/v1/checkpoints", ""), time.sleep(1)
        if "checkpoint_store_damaged" in call(PORT, "/v1/status")[1]: print("the damage raised an alert"), exit(0)
    rig.kill("serve", how=signal.SIGTERM), shutil.rmtree(rig.dir / "e/store")
    rig.spawn("serve", "serve", "--dir", rig.dir / "e", "--listen", f"127.0.0.1:{PORT}")
    until(lambda: row() == 200 or rig.running["serve"].poll() is not None, 120)
    if rig.running["serve"].poll() is None: print("the store was mended"), exit(0)
    print("BUG: 30 checkpoints raised no alert, and without its own tables the ledger does not start:", (rig.dir / "serve.log").read_text().strip().splitlines()[-1])
    exit(1)
