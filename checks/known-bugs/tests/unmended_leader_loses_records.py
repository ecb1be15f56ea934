"""A leader of Kafka as Apache publishes it commits records that an in-sync replica lacks, in two ways and with no crash.

The records are gone if that replica is elected next. LeaderBugs.java drives Kafka's own class, so no race can be missed.
"""

import os
import re
import subprocess
import tempfile
from pathlib import Path

from rig import BIN, verdict

os.environ["LEDGERLINE_KAFKA"] = "4.2-unmended"
fetched = subprocess.run([BIN, "local", "fetch"], capture_output=True, text=True, check=True).stdout
jars = Path(fetched[fetched.index("/") :].strip()) / "kafka-4.2.2"
with tempfile.TemporaryDirectory() as folder:
    command = ["java", "-cp", f"{jars}/*", "tools/local/tests/LeaderBugs.java", folder]
    said = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
joining, after_a_term = map(int, re.findall(r" lacks (\d+)", said))
verdict(
    joining or after_a_term,
    f"an in-sync replica lacks {joining} committed records as it joins, and {after_a_term} after a missed term",
)
