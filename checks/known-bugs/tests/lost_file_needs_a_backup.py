"""Spare copies of results live only in running nodes. Here the checkpoint store loses a file of them while the ledger is down."""

from rig import PORT, Rig, call, transfer, until

with Rig() as rig:

    def serve(*words):
        rig.spawn(
            "serve", "serve", "--dir", rig.dir / "e", "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512, *words
        )

        def has_ended():
            return rig.running["serve"].poll() is not None

        if not until(lambda: has_ended() or call(PORT, "/v1/tables/wallets/rows/1")[0] == 200, 120):
            print("the start hung")
            exit(2)
        return not has_ended()

    def send():
        return call(PORT, "/v1/streams/transfers/events", transfer("t", 1, 2, 1), {"Idempotency-Key": "k"}, timeout=120)

    first = serve(*rig.wallets(10, 0)) and send()
    if not first or first[0] != 200 or call(PORT, "/v1/checkpoints", "", timeout=120)[0] != 200:
        print("the request failed")
        exit(2)
    rig.kill("serve")
    for file in rig.dir.glob("e/checkpoints/data/*/*.results"):
        file.unlink()
    if not serve():
        print((rig.dir / "serve.log").read_text())
        exit(2)
    again = send()
    if again == first:
        print("the retry got its answer")
        exit(0)
    print("BUG: the retry got", again)
    exit(1)
