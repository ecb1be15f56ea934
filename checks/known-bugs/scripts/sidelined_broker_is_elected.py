"""When another broker of its triple fails, Kafka makes the sidelined one lead the idle partitions in which it is second.

If its disk is slow, it fsyncs for each of them before it follows the busy partitions' new leader, and the triple stands
still meanwhile. This shows the elections, and does not time the stall.
"""
from triple import *

with Triple() as rig:
    rig.begin()
    led = lambda broker: sum(it.leader == broker for it in rig.metadata(2)[1].values())
    eventually(lambda: cli("kafka", "sideline", 0, "--config", rig.config)[0] == 0, "broker 0 is sidelined")
    eventually(lambda: led(0) == 0 and led(1) > 0, "broker 1 leads, and broker 0 does not")
    rig.kill("broker1")
    eventually(lambda: led(1) == 0 and led(2) > 0, "broker 1 is fenced")
    verdict(count := led(0), f"the sidelined broker leads {count} of the ledger's partitions")
