"""Makes a release's four ledgers: embedded and clustered, stopped cleanly and killed.

usage: make.py BINARY RELEASE PORT

Each has run some of Tallyway's vectors into a checkpoint, and some more after it. Its archive also
holds an export of that checkpoint, and the answers that were given.
"""

import json
import sys
from pathlib import Path

from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from ledgers import PATIENCE_S, Cluster, Ledger, make_archives, vectors

CHECKPOINTED, SENT = 20, 60


def keep_records_for_ever(cluster: Cluster) -> None:
    """Otherwise Kafka would delete them once the archive is a week old."""
    admin = AdminClient(cluster.kafka)
    for_ever = [ConfigEntry("retention.ms", "-1", incremental_operation=AlterConfigOpType.SET)]
    topics = admin.list_topics(timeout=PATIENCE_S).topics
    resources = [ConfigResource("topic", name, incremental_configs=for_ever) for name in topics]
    for change in admin.incremental_alter_configs(resources).values():
        change.result()


def make(ledger: Ledger, ending: str, site: Path) -> None:
    answers = []
    ledger.create()
    if isinstance(ledger, Cluster):
        keep_records_for_ever(ledger)
    for number, vector in enumerate(vectors()[:SENT]):
        if number == CHECKPOINTED:
            ledger.export(site / "export")
        answers.append(ledger.send(number, vector))
    if ending == "killed":
        ledger.kill_nodes()
    (site / "sent.json").write_text(json.dumps({"exported": CHECKPOINTED, "answers": answers}))


def main(binary: str, release: str, port: str) -> None:
    make_archives(Path(binary), release, int(port), make)


if __name__ == "__main__":
    main(*sys.argv[1:])
