"""What each suite needs. A suite that is not named here still runs, with the usual weight.
The full check fails if one that is named here has not run.

The check prints each suite's longest test and its CPU time, and writes every test's to check-times.tsv.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Weight:
    # The cores that each test has to itself. It sees no others, and threads can race only on two or more.
    cores: int = 2
    # About how long the longest test takes. That decides the order, and the deadline.
    longest_s: int = 20
    # Whether all its tests run in one process, for which `cores` then stands.
    is_whole: bool = False
    # Whether it installs packages, and so keeps the machine's network. Such a script calls scripts/apart.sh for the rest.
    is_online: bool = False

    def deadline_s(self) -> int:
        """Far beyond any test's own limits, so that only one that hangs meets it."""
        return 900 + 3 * self.longest_s


WEIGHTS = {
    "operations": Weight(4, 600, is_online=True),
    "independent": Weight(3, 500, is_online=True),
    "known-bugs": Weight(8, 500, is_online=True),
    "power-cuts": Weight(2, 400, is_online=True),
    "outputs-and-timers": Weight(2, 150, is_online=True),
    "scopes-and-indexes": Weight(2, 150, is_online=True),
    "random-programs": Weight(2, 150),
    "old-ledgers": Weight(2, 500, is_online=True),
    "formats": Weight(2, 200, is_online=True),
    "release": Weight(2, 400, is_online=True),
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
    "cli/log_servers": Weight(2, 200),
    "cli/log_server_changes": Weight(2, 50),
    "cli/backup": Weight(2, 200),
    "cli/witnesses": Weight(2, 200),
    "cli/local": Weight(2, 200),
    "cli/embedded": Weight(2, 100),
    # These mostly wait for a hang to be noticed.
    "ledgerline/poison": Weight(1, 200),
    "ledgerline/outputs": Weight(2, 200),
    "ledgerline/divergence": Weight(2, 100),
    "checkpoints/checkpoint_store": Weight(2, 100),
    "kafka-connector/results": Weight(2, 100),
    "order-log/log": Weight(2, 100),
    "config/memory": Weight(2, 100),
    "runtime/checkpointing": Weight(2, 50),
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
