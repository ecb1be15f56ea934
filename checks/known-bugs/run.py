"""Runs each script of expected-failures.txt, and fails unless each shows its bug.

A script ends with 1 if it showed its bug, and with 0 if it did not. Anything else, or a traceback, means that its set-up
failed. A busy machine can cause either once, so a script gets a few tries. A fixed bug shows in none of them.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TRIES = 3
PATIENCE_S = 600
CORES_EACH = 4
MEMORY_EACH = 4 << 30
SHOWN, NOT_SHOWN, NO_VERDICT = "failed as expected", "DID NOT FAIL", "NO VERDICT"
# Python ends with 1 after an exception or a syntax error, and so does `unshare` if it fails.
OWN_FAILURE = re.compile(r'Traceback \(most recent|^ *File ".*", line |^(unshare|taskset): ', re.MULTILINE)
# Its own namespaces give a script all ports, and take its processes and mounts with them.
APART = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
WITH_LOOPBACK = ["bash", "-c", 'ip link set lo up || exit 2; "$@"; exit', "bash"]


@dataclass(frozen=True)
class Case:
    is_race: bool
    binary: str
    script: str
    arguments: tuple[str, ...]

    def __str__(self) -> str:
        return " ".join([self.script, *self.arguments])

    def path(self) -> Path:
        return HERE / "tests" / f"{self.script}.py"


def read_cases(words: list[str], more_arguments: list[str]) -> list[Case]:
    open_bugs = (HERE / "README.md").read_text()
    cases = []
    for line in (HERE / "expected-failures.txt").read_text().splitlines():
        if not line or line.startswith("#"):
            continue
        shows, binary, script, *arguments = line.split()
        if shows not in ("always", "race"):
            sys.exit(f"This line must begin with `always` or `race`: {line}")
        if not words and f"`{script}`" not in open_bugs:
            sys.exit(f"Describe `{script}` in checks/known-bugs/README.md.")
        if not words or any(word in line for word in words):
            cases.append(Case(shows == "race", binary, script, (*arguments, *more_arguments)))
    return cases


def run(case: Case, ledgerline: Path, cores: str) -> str:
    began = time.monotonic()
    scratch = tempfile.mkdtemp()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        environment = os.environ | {
            "LEDGERLINE": str(ledgerline.with_name(case.binary)),
            "PORT": "10000",
            "TMPDIR": scratch,
        }
        command = ["taskset", "-c", cores, *APART, *WITH_LOOPBACK, sys.executable, str(case.path()), *case.arguments]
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
        shutil.rmtree(scratch, ignore_errors=True)
    print(f"{verdict:18} {time.monotonic() - began:4.0f} s  {case}: {said}", flush=True)
    return verdict


def run_all(cases: list[Case], ledgerline: Path, jobs: int) -> list[str]:
    """A node's threads and memory follow its cores, so each script sees equally few on every machine."""
    cores = sorted(os.sched_getaffinity(0))
    shares: SimpleQueue[str] = SimpleQueue()
    for job in range(jobs):
        first = job * len(cores) // jobs
        shares.put(",".join(str(cores[(first + n) % len(cores)]) for n in range(CORES_EACH)))

    def run_on_a_share(case: Case) -> str:
        share = shares.get()
        try:
            return run(case, ledgerline, share)
        finally:
            shares.put(share)

    with ThreadPoolExecutor(jobs) as pool:
        return list(pool.map(run_on_a_share, cases))


def check(cases: list[Case], ledgerline: Path, jobs: int) -> bool:
    verdicts: dict[Case, list[str]] = {case: [] for case in cases}
    left = cases
    for attempt in range(TRIES):
        if attempt and left:
            print(f"Try {attempt + 1} of {TRIES}:", flush=True)
        for case, verdict in zip(left, run_all(left, ledgerline, max(1, jobs >> attempt)), strict=True):
            verdicts[case].append(verdict)
        # A race may be missed any number of times, so it only has to reach a verdict.
        left = [case for case in left if verdicts[case][-1] not in ([SHOWN, NOT_SHOWN] if case.is_race else [SHOWN])]
    print(f"Of {len(cases)} expected failures, {sum(SHOWN in seen for seen in verdicts.values())} showed their bug.")
    for case in left:
        if NOT_SHOWN in verdicts[case]:
            print(f"FAILED: {case} showed no bug in {TRIES} tries. If that is fixed, delete it and its known issue.")
        else:
            print(f"FAILED: {case} reached no verdict in {TRIES} tries.")
    return not left


def main() -> bool:
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    jobs = max(1, min(len(os.sched_getaffinity(0)) // 3, memory // MEMORY_EACH))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ledgerline", type=Path)
    parser.add_argument("words", nargs="*", help="run only the lines that hold one of these")
    parser.add_argument("--jobs", type=int, default=jobs, help="how many scripts run at once")
    parser.add_argument("--control", action="store_true", help="leave out each bug's trigger, so that none may show")
    options = parser.parse_intermixed_args()
    cases = read_cases(options.words, ["control"] if options.control else [])
    if options.control:
        cases = [case for case in cases if "IS_CONTROL" in case.path().read_text()]
    if not cases:
        sys.exit("No script has such a name.")
    if options.control:
        return set(run_all(cases, options.ledgerline, options.jobs)) == {NOT_SHOWN}
    return check(cases, options.ledgerline, options.jobs)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
