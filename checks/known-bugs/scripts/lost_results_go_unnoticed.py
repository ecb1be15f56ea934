"""A node has spare copies only of the results that it has uploaded since its start. If the checkpoint store loses others, nobody
notices, and a retry within the idempotency window is told that it has expired."""
from rig import *
with Rig() as rig:
    def serve(*words):
        rig.spawn("serve", "serve", "--dir", rig.dir / "e", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512, *words)
        if until(lambda: call(PORT, "/v1/tables/wallets/rows/1")[0] == 200, 120) is None: print("the ledger did not start"), exit(2)
    send = lambda: call(PORT, "/v1/streams/transfers/events", transfer("t", 1, 2, 1), {"Idempotency-Key": "k"}, timeout=120)
    serve(*rig.wallets(10, 0))
    first = send()
    if first[0] != 200 or call(PORT, "/v1/checkpoints", "", timeout=120)[0] != 200: print("the request failed"), exit(2)
    rig.kill("serve"), serve()
    for file in rig.dir.glob("e/checkpoints/data/*/*.results"): file.unlink()
    if until(lambda: "checkpoint_store_damaged" in call(PORT, "/v1/status")[1], 30) is not None: print("the loss raised an alert"), exit(0)
    again = send()
    if again == first: print("the retry got its answer"), exit(0)
    print("BUG: there was no alert, and the retry got", again), exit(1)
