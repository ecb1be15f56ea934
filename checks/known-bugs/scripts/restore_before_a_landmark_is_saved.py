"""The checkpoint store takes no landmark while a new leader's records are read, and the only node dies. Then Kafka is restored from a
backup, controller and all, and uses that leader epoch again. Nothing shows that its new records are not those that have run."""
from brokers import *
KAFKA = "controller", "broker0"
with Ledger() as rig:
    def offline(action):
        for name in reversed(KAFKA): rig.kill(name, how=signal.SIGTERM)
        for name in KAFKA: action(rig.dir / name, rig.dir / f"{name}.backup")
        rig.start_kafka(*KAFKA)
    def send(*ids):
        for id in ids: produce(0, batch([transfer(id, 1, 2, 1)]))
    def await_run(id): need(until(lambda: rig.has_run(id), 180), f"`{id}` did not run")
    landmarks, aside = rig.dir / "store/landmarks", rig.dir / "landmarks"

    rig.begin(1), rig.start("node0")
    send("saved"), await_run("saved"), need(until(lambda: any(landmarks.glob("*.json")), 60), "no landmark was saved")
    offline(shutil.copytree)
    landmarks.rename(aside), landmarks.touch()
    send("lost-1", "lost-2"), await_run("lost-2"), rig.kill("node0")
    landmarks.unlink(), aside.rename(landmarks)
    offline(lambda folder, backup: (shutil.rmtree(folder), backup.rename(folder)))
    send("new-1", "new-2", "new-3"), rig.start("node0")
    # If Kafka has taken another number of elections to start, the epoch is not the same.
    is_bug = until(lambda: rig.has_run("new-3") or rig.holds(), 90) is not None and not rig.holds() and not rig.has_run("new-1")
    print("BUG: events that Kafka acknowledged after the restore were skipped" if is_bug else f"no event was skipped; holds: {rig.holds()}")
    exit(int(is_bug))
