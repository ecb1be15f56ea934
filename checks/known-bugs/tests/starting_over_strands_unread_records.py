"""A ledger with native topics is ended while a consumer group is behind. No command warns, and its nodes then serve nothing.

`count_unpublished` in crates/ledgerline/src/ending.rs counts nothing without Kafka. The control's consumer finishes first.
"""

import re
import signal
import subprocess

from backups import Region
from rig import IS_CONTROL, Rig, cli, need, until, verdict

with Rig() as rig:
    old = Region(rig, "old")
    old.create(*rig.wallets(100, 0))
    read = 20 if IS_CONTROL else 5
    old.produce(read)
    kcat = f"kcat -q -b 127.0.0.1:{old.kafka} -X auto.offset.reset=earliest -c {read} -G payouts transfers.results"
    subprocess.run(kcat.split(), check=True, stdout=subprocess.DEVNULL)
    old.produce(20 - read)
    rig.kill("old-node", how=signal.SIGTERM)
    code, said = cli("snapshot", "export", "--config", old.config, "--final", "--out", rig.dir / "export")
    if re.search("unread|consumer|missing-results", said):
        verdict(False, "the export says that records are unread")
    need(code == 0, said)
    old.start("node")
    if until(old.is_ready, 15):
        read = len(old.results())
    verdict(read < 20, f"the export holds 20 events, and the consumer could read {read} of their results")
