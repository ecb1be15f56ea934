"""The last batch but one of a leader epoch is damaged to claim the next, and a broker that has crashed believes it.
The node runs that batch and is held at the next, also once the log is healthy again."""
from brokers import *
with Ledger() as rig:
    rig.begin(1)
    path, places = rig.dir / f"broker0/data/transfers-0/{0:020}.log", []
    def send(id): produce(0, batch([transfer(id, 1, 2, 1)], producer=(1000 + ord(id), 0, 0)))
    def epoch_of(n): return path.read_bytes()[places[n]:][:4]
    def restart(epoch=None):
        rig.kill("broker0")
        if epoch:
            with open(path, "r+b") as file: file.seek(places[1]), file.write(epoch)
            path.with_name("leader-epoch-checkpoint").unlink()
        rig.start_kafka("broker0")
    need(until(path.exists, 180), "the source has no log")
    for id in "abcd":
        if id == "d": restart()
        places.append(path.stat().st_size + 12), send(id)
    right, later = epoch_of(1), epoch_of(3)
    restart(later), rig.start("node0")
    need(until(lambda: rig.holds("source_damaged"), 180), "the damage was not held")
    # The node dies with what it has ordered, so that its next alert is about the healthy log.
    until(lambda: rig.has_run("b"), 60), rig.kill("node0")
    restart(right), send("e"), rig.start("node0")
    need(until(lambda: rig.has_run("e") or rig.holds("source_damaged"), 180), "the healthy log was neither read nor held")
    is_bug = not all(map(rig.has_run, "abcde"))
    print("BUG: the partition is held on a healthy copy" if is_bug else "every event has run")
    exit(int(is_bug))
