"""In an unsynced source, the last two batches of a leader epoch have run, and both are then damaged to claim the next epoch.
A broker that has crashed believes that. It looks just like a lost tail that the producer has sent again, so both run again."""

import subprocess

from brokers import Ledger, produce
from rig import PORT, batch, need, transfer, until

with Ledger() as rig:
    rig.begin(1, kafka="allow_event_loss_on_power_cut = true")
    places: list[int] = []
    path = rig.dir / f"broker0/data/transfers-0/{0:020}.log"

    def send(id):
        places.append(path.stat().st_size + 12)
        produce(0, batch([transfer(id, 1, 2, 1)], producer=(1000 + ord(id), 0, 0)))

    def results():
        words = ["kcat", "-b", f"127.0.0.1:{PORT + 80}", "-C", "-t", "transfers.results", "-e", "-q"]
        try:
            return set(subprocess.run(words, capture_output=True, text=True, timeout=30).stdout.splitlines())
        except subprocess.TimeoutExpired:
            return set()

    need(until(path.exists, 180), "the source has no log")
    for id in "abc":
        send(id)
    rig.start("node0")
    need(until(lambda: len(results()) == 3, 180), "the healthy batches did not run")
    rig.kill("node0")
    rig.kill("broker0")
    rig.start_kafka("broker0")
    send("d")
    rig.kill("broker0")
    later = path.read_bytes()[places[3] :][:4]
    with open(path, "r+b") as file:
        for place in places[1:3]:
            file.seek(place)
            file.write(later)
    path.with_name("leader-epoch-checkpoint").unlink()
    rig.start_kafka("broker0")
    rig.start("node0")
    need(until(lambda: rig.has_run("d") or rig.holds("source_damaged"), 180), "the log was neither read nor held")
    is_bug = rig.has_run("d") and until(lambda: len(results()) > 4, 60)
    print(*results(), sep="\n")
    print("BUG: an event has run twice" if is_bug else "no event has run twice")
    exit(int(is_bug))
