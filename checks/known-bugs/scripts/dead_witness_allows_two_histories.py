"""The log servers come back on old disks, while the only node that remembers the lost records is down. The lane waits one second for it,
and then goes on. So two clients are told that the same money paid them, before that node returns and halts the ledger.

The other node was stopped when the backup was taken, so its own disk is whole and says nothing against the old log. With `wiped` it has lost its disk."""
from rig import *
import sys
with Rig() as rig:
    def need(holds, what): holds or (print("the set-up failed:", what), exit(2))
    def pay(node, id, payer, payee, seconds):
        "The result, or None."
        answers = []
        def is_answered():
            answers.append(call(PORT + node, "/v1/streams/transfers/events", transfer(id, payer, payee, 100), {"Idempotency-Key": id}, timeout=5))
            return answers[-1][0] == 200
        return answers[-1][1] if until(is_answered, seconds) is not None else None
    logs = ["log0", "log1", "log2"]
    rig.write(tuning="memory_mib = 512\ncheckpoint_interval_ms = 3600000\n[order_log]\nlanes = 1")
    need(cli("init", "--config", rig.config, *rig.wallets(100, 0, 0, 100, 0))[0] == 0, "init")
    rig.start(*logs, "node0", "node1")
    need(pay(0, "first", 4, 5, 120) and pay(1, "second", 5, 4, 120), "no start")
    rig.kill("node0")
    for name in logs: rig.running[name].send_signal(signal.SIGSTOP)
    time.sleep(1)
    for name in logs: shutil.copytree(rig.dir / name, rig.dir / "backup" / name)
    for name in logs: rig.running[name].send_signal(signal.SIGCONT)
    # A checkpoint would be a witness too, so none may follow the payment.
    need(pay(1, "alone", 4, 5, 120), "no answer from one replica")
    note = (rig.dir / "node1/last-read").read_bytes()
    earlier = pay(1, "to-2", 1, 2, 120)
    need(earlier and "applied" in earlier, f"the first payment got {earlier}")
    until(lambda: (rig.dir / "node1/last-read").read_bytes() != note, 10)
    rig.kill("node1", *logs)

    for name in logs: shutil.rmtree(rig.dir / name), (rig.dir / "backup" / name).rename(rig.dir / name)
    if "wiped" in sys.argv: shutil.rmtree(rig.dir / "node0")
    rig.start(*logs, "node0")
    later = pay(0, "to-3", 1, 3, 60)
    rig.start("node1")
    has_halted = until(lambda: rig.running["node1"].poll() is not None, 60) is not None
    print("Before the restore:", earlier), print("After it:", later), print("The ledger halted." if has_halted else "The ledger did not halt.")
    if later and "applied" in later: print("Wallet 1 held 100, and two clients were each told that it paid 100."), exit(1)
    print("No client saw a second history.")
