"""What each suite needs. A suite that is not named here still runs, with the usual weight.
The full check fails if one that is named here has not run.

The check prints each suite's longest test and its CPU time, and writes every test's to check-times.tsv.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Weight:
    # The cores that are set aside for each test, with room for its bursts.
    cores: float = 1
    # About how long the longest test takes. It only decides the order.
    longest_s: int = 20
    # Whether all its tests run in one process, for which `cores` then stands.
    is_whole: bool = False


WEIGHTS = {
    "operations": Weight(2, 600),
    "independent": Weight(3, 500),
    "known-bugs": Weight(4, 500),
    "power-cuts": Weight(2, 400),
    "outputs-and-timers": Weight(2, 150),
    "scopes-and-indexes": Weight(2, 150),
    "random-programs": Weight(2, 150),
    "old-ledgers": Weight(2, 500),
    "formats": Weight(1, 200),
    "release": Weight(1, 200),
    # Their tests share a broker, or a program that they build.
    "kafka-connector/kafka_log": Weight(7, 400, is_whole=True),
    "kafka/brokers": Weight(8, 200, is_whole=True),
    "kafka-server/clients": Weight(3, 200, is_whole=True),
    # It cannot list its tests.
    "simulated-os/two_devices": Weight(is_whole=True),
    # Each test is a cluster under load.
    "cli/cluster": Weight(2, 450),
    "cli/native": Weight(2, 350),
    "cli/lost_disks": Weight(2, 350),
    "cli/upgrades": Weight(2, 300),
    "trials/bench": Weight(2, 250),
    "ledgerline/heavy": Weight(3, 150),
    "cli/log_servers": Weight(1, 200),
    "cli/log_server_changes": Weight(1, 50),
    "cli/backup": Weight(1, 200),
    "cli/witnesses": Weight(1, 200),
    "cli/local": Weight(1, 200),
    "cli/embedded": Weight(1, 100),
    "ledgerline/poison": Weight(0.5, 200),
    "ledgerline/outputs": Weight(1, 200),
    "ledgerline/divergence": Weight(1, 100),
    "checkpoints/checkpoint_store": Weight(1, 100),
    "kafka-connector/results": Weight(1, 100),
    "order-log/log": Weight(1, 100),
}

# No clock matters to these, and each test takes every core.
SIMULATIONS = {"simulator/simulation", "simulator/hub", "simulator/forgery", "cluster-simulator/real_nodes"}

# The test targets of the fast check, beside every library's own tests. They start no Java, and end within seconds.
QUICK_TARGETS = """
    admission backpressure batches checkpointing config confluent consumer_groups contract decoded embedded_order_log emits
    forgery hand_over hosts indexes load lone_replica mesh messages model new output_partitions parser publisher reference
    renewal requests sequences state_store strangers tables timers tokens topic_store transactions tutorial verify versions
""".split()


def weight_of(suite: str) -> Weight:
    return WEIGHTS.get(suite, Weight())
