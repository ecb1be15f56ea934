"""A group of Java consumers with `client.rack` rebalances when a replica dies, though a failover is promised to cause none.

Java's group leader rejoins whenever the racks of a partition's replicas change, and a dead node's rack is unknown
(`describe` in crates/kafka-server/src/metadata.rs). The control sets no rack.
"""

import subprocess
import time
from pathlib import Path

from native import Client
from rig import IS_CONTROL, KAFKA, Rig, eventually, must, string, until, verdict

with Rig() as rig:
    rig.write(shards=(0, 0, 0), tuning="memory_mib = 512", native=True)
    rig.assign_zones(log0="a", log1="b", log2="c", node0="a", node1="b", node2="c")
    rig.create()
    fetched = must("local", "fetch")
    jar = next(Path(fetched[fetched.index("/") :]).glob("kafka-4.2.?/kafka-clients-*.jar"))
    java = ["java", "-Xmx300m", "-XX:TieredStopAtLevel=1", "-cp", f"{jar}:{next(jar.parent.glob('slf4j-api*'))}"]
    settings = ["bootstrap.servers=" + ",".join(f"127.0.0.1:{KAFKA + n}" for n in range(3)), "group.id=g"]
    settings += ["metadata.max.age.ms=1000", *([] if IS_CONTROL else ["client.rack=b"])]
    with open(rig.dir / "member.log", "w") as log:
        member = str(Path(__file__).with_name("Member.java"))
        rig.running["member"] = subprocess.Popen(
            [*java, member, "transfers.results", *settings], stdout=log, stderr=log
        )
    eventually(lambda: rig.log("member").endswith("assigned 24\n"), "the consumer has its partitions")
    time.sleep(5)
    before = rig.log("member").count("revoked")
    coordinator = int.from_bytes(Client().call(10, 0, string("g"))[-4:], "big") - KAFKA
    rig.kill(f"node{coordinator}")
    is_bug = until(lambda: rig.log("member").count("revoked") > before, 20)
    verdict(is_bug, f"the group {'rebalanced' if is_bug else 'did not rebalance'} after its coordinator was killed")
