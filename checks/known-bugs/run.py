"""Runs each script of expected-failures.txt, and says whether it showed its bug.

A script ends with 1 if it showed its bug, and with 0 if it did not. Anything else, or a traceback,
means that its set-up failed. That shows nothing, and so fails this check.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
PATIENCE_S = 600
SHOWN, NOT_SHOWN, NO_VERDICT = "failed as expected", "DID NOT FAIL", "NO VERDICT"
# Python ends with 1 after an exception or a syntax error, and so does `unshare` if it fails.
OWN_FAILURE = re.compile(r'Traceback \(most recent|^ *File ".*", line |^unshare: ', re.MULTILINE)
# Its own namespaces give a script all ports, and take its processes and mounts with them.
APART = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
         "bash", "-c", 'ip link set lo up || exit 2; "$@"; exit', "bash"]


def run(ledgerline, line):
    application, script, *arguments = line.split()
    began = time.monotonic()
    scratch = tempfile.mkdtemp()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        environment = os.environ | {
            "LEDGERLINE": str(ledgerline.with_name(application)),
            "PORT": "10000",
            "PYTHONPATH": str(ROOT / "checks/independent"),
            "TMPDIR": scratch,
        }
        command = [*APART, sys.executable, HERE / "scripts" / f"{script}.py", *arguments]
        try:
            ended = subprocess.run(command, cwd=ROOT, env=environment, stdout=log, stderr=log, timeout=PATIENCE_S)
            status = ended.returncode
        except subprocess.TimeoutExpired:
            status = None
        log.seek(0)
        said = log.read().strip()
    if status == 0:
        verdict = NOT_SHOWN
    else:
        verdict = SHOWN if status == 1 and not OWN_FAILURE.search(said) else NO_VERDICT
    if verdict == NO_VERDICT:
        said += f"\nWhat it left is in {scratch}."
    else:
        said = said.rpartition("\n")[2][:200]
        shutil.rmtree(scratch)
    name = " ".join([script, *arguments])
    print(f"{verdict:18} {time.monotonic() - began:4.0f} s  {name}: {said}", flush=True)
    return verdict


def main(ledgerline, *words):
    lines = (HERE / "expected-failures.txt").read_text().splitlines()
    lines = [line for line in lines if line and not line.startswith("#")]
    lines = [line for line in lines if not words or any(word in line for word in words)]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 5)) as pool:
        verdicts = list(pool.map(lambda line: run(Path(ledgerline), line), lines))
    print(f"Of {len(lines)} expected failures, {verdicts.count(SHOWN)} showed their bug.")
    if NOT_SHOWN in verdicts:
        print("One that did not fail has missed its race, or is fixed and should leave the list.")
    return NO_VERDICT in verdicts


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
