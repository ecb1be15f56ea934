"""A broker is sidelined, and no node runs. Another returns with an empty disk. The leader's throttle holds that one back too,
so the partition takes no events though all three brokers run. `kafka restore` ends it."""
import threading
from triple import *

os.environ["LEDGERLINE_KAFKA"] = "4.2"
# The throttle lets one fetch through in 6 s, and none while other partitions have traffic. With one
# event in a fetch, the stall needs no such traffic: these events take ten minutes to copy.
CALM += ["replica.lag.time.max.ms=2000", "replication.quota.window.num=6", "replica.fetch.max.bytes=1024"]
EVENTS, EVENT = 100, transfer("a", 1, 2, 1).ljust(1024)

with Triple() as rig:
    rig.begin()
    def state():
        found = []
        eventually(lambda: found.extend(filter(None, [rig.metadata(0)[1].get(("transfers", 0))])) or found, "broker 0 answers")
        return found[0]
    def succeeds(*words): return cli("kafka", *words, "--config", rig.config)[0] == 0

    # Kafka drops a broker only from a partition that takes records.
    is_over = threading.Event()
    def load():
        while not is_over.wait(0.1): rig.produce(EVENT)
    threading.Thread(target=load, daemon=True).start()
    def is_far_behind():
        if not succeeds("sideline", 0) or 0 in state().in_sync: return False
        for _ in range(EVENTS): eventually(lambda: rig.produce(EVENT), "an event is acknowledged")
        return set(state().in_sync) == {1, 2}
    eventually(is_far_behind, "broker 0 is far behind")
    is_over.set()

    follower = 3 - state().leader
    rig.kill(f"broker{follower}")
    eventually(lambda: follower not in rig.metadata(0)[0] and follower not in state().in_sync, "the follower is fenced")
    shutil.rmtree(rig.dir / f"broker{follower}")
    rig.start_brokers([follower])
    eventually(lambda: follower in rig.metadata(0)[0], "the follower is back")
    is_bug = until(lambda: rig.produce(EVENT), 15) is None
    eventually(lambda: succeeds("restore") and rig.produce(EVENT), "`kafka restore` has ended the stall")
    verdict(is_bug, "with all brokers up, the partition took no events until `kafka restore`" if is_bug else "the partition took events again by itself")
