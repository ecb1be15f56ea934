"""With a slow Kafka, events from another shard's sources fill the memory of the node that holds a feed's only partition.

`Input::Backlog` in crates/engine/src/replica/route.rs stops only that node's own lanes. The control sets no quota.
"""

from brokers import Ledger, limit_the_ledgers_writes, produce_many
from memory import LARGE_FEED, judge_under_load
from rig import IS_CONTROL, are_ready, eventually, transfer


def send(second):
    for partition in range(4):
        produce_many(partition, [transfer(f"{second}-{partition}-{n}", 1, 2, 1) for n in range(3000)])


with Ledger() as rig:
    rig.begin(1, kafka=LARGE_FEED + "partitions = 1", shards=(0, 1))
    rig.start("node0", "node1")
    eventually(lambda: are_ready(0, 1), "the nodes are ready")
    if not IS_CONTROL:
        limit_the_ledgers_writes(500_000)
    judge_under_load(rig, ["node0", "node1"], send, 12_000, 130)
