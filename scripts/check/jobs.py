"""Runs the check's commands, times them, and reports how they ended."""

import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from cores import ALL_CORES, Cores
from weights import Weight, weight_of

ROOT = Path(__file__).resolve().parents[2]
CORES = len(ALL_CORES)
APART = str(ROOT / "scripts/apart.sh")
# A prefix of commands. An idle process gives way at once, where a nice one may finish its time slice.
IDLE = ["chrt", "--idle", "0"]
# For builds and simulators, which take what cores are left. On a small machine that takes longer.
LONGEST_JOB_S = 70 * 60 * max(1, 32 // CORES)
HARNESS_SUMMARY = re.compile(r"^test result: \w+\. (\d+) passed; (\d+) failed", re.MULTILINE)
OMISSION = re.compile(r"^skipped: .*|.*NOT checked.*", re.MULTILINE)


@dataclass(eq=False)
class Job:
    """One command. The jobs of a suite share a weight, and a line in the report."""

    suite: str
    command: list[str]
    test: str = ""
    folder: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)
    is_always_printed: bool = False
    # Whether its output has the summaries of Rust's test harness, which count many tests.
    has_summaries: bool = False
    # It is killed after so long, and has then failed.
    deadline_s: float = LONGEST_JOB_S

    def __str__(self) -> str:
        return f"{self.suite} {self.test}".strip()

    def weight(self) -> Weight:
        return weight_of(self.suite)

    def confine(self, cores: list[int]) -> None:
        """Lets it run only on these cores, in namespaces of its own, and until its suite's deadline."""
        network = ["--online"] if self.weight().is_online else []
        self.command = ["taskset", "-c", ",".join(map(str, cores)), APART, *network, *self.command]
        self.deadline_s = min(self.deadline_s, self.weight().deadline_s())


@dataclass
class Outcome:
    job: Job
    began_s: float
    took_s: float
    # It leaves out processes that still ran when the job ended.
    cpu_s: float
    passed: int
    failed: int
    kept_log: Path | None


def tally(job: Job, status: int, output: str) -> tuple[int, int]:
    """How many tests passed, and how many failed."""
    if job.test:
        # A harness also succeeds if it finds no such test.
        return (1, 0) if status == 0 and " 1 passed;" in output else (0, 1)
    summaries = HARNESS_SUMMARY.findall(output) if job.has_summaries else []
    if not summaries:
        return (1, 0) if status == 0 else (0, 1)
    passed = sum(int(count) for count, _ in summaries)
    failed = sum(int(count) for _, count in summaries)
    return passed, max(failed, 1) if status else 0


class Runner:
    """Any thread may run jobs through it."""

    def __init__(self) -> None:
        self.began = time.monotonic()
        self.lock = threading.RLock()
        self.running: dict[Job, tuple[int, float]] = {}
        self.expected: Counter[str] = Counter()
        self.outcomes: dict[str, list[Outcome]] = defaultdict(list)

    def now_s(self) -> float:
        return time.monotonic() - self.began

    def say(self, text: str) -> None:
        with self.lock:
            print(text, flush=True)

    def expect(self, jobs: Iterable[Job]) -> None:
        """Holds back the line of each job's suite until that job has run."""
        with self.lock:
            self.expected.update(job.suite for job in jobs)

    def run(self, job: Job, read_line: Callable[[bytes], None] | None = None) -> bool:
        """Runs a job once, and says whether it passed. Its standard output goes to `read_line`, if that is given."""
        descriptor, name = tempfile.mkstemp(prefix=f"ledgerline-check-{job.suite.replace('/', '-')}-", suffix=".log")
        began_s = self.now_s()
        with open(descriptor, "ab") as log:
            process = subprocess.Popen(
                job.command,
                cwd=job.folder,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if read_line else log,
                stderr=log,
            )
        with self.lock:
            self.running[job] = (process.pid, began_s)
        deadline = threading.Timer(job.deadline_s, self.end_overdue, [job])
        deadline.daemon = True
        deadline.start()
        if read_line and process.stdout:
            for line in process.stdout:
                read_line(line)
        _, status, usage = os.wait4(process.pid, 0)
        deadline.cancel()
        process.returncode = os.waitstatus_to_exitcode(status)
        with self.lock:
            del self.running[job]
        output = Path(name).read_text(errors="replace").rstrip()
        passed, failed = tally(job, process.returncode, output)
        if failed:
            self.say(f"---- {job} failed with status {process.returncode} ----\n{output}\n---- end of {job} ----")
        else:
            os.remove(name)
            for note in [output] if job.is_always_printed else OMISSION.findall(output):
                self.say(note)
        cpu_s = usage.ru_utime + usage.ru_stime
        kept_log = Path(name) if failed else None
        self.record(Outcome(job, began_s, self.now_s() - began_s, cpu_s, passed, failed, kept_log))
        return not failed

    def end_overdue(self, job: Job) -> None:
        self.say(f"{job} has passed its deadline of {job.deadline_s:.0f} s.")
        self.end(job)

    def end(self, job: Job) -> None:
        """Kills a job, if it still runs. A confined one takes all of its processes along."""
        with self.lock, suppress(KeyError, ProcessLookupError):
            os.kill(self.running[job][0], signal.SIGKILL)

    def run_by_weight(self, jobs: list[Job]) -> None:
        """Runs the slowest suites' jobs first, each confined to cores that no other of them has."""
        self.expect(jobs)
        waiting = sorted(jobs, key=lambda job: -job.weight().longest_s)
        cores = Cores(ALL_CORES)
        started: dict[Future[bool], tuple[str, list[int]]] = {}
        with ThreadPoolExecutor(CORES) as threads:
            while waiting or started:
                while (place := cores.next_to_start([job.suite for job in waiting])) is not None:
                    job = waiting.pop(place)
                    taken = cores.take(job.suite)
                    job.confine(taken)
                    started[threads.submit(self.run, job)] = (job.suite, taken)
                for ended in wait(started, return_when=FIRST_COMPLETED).done:
                    ended.result()
                    cores.give_back(*started.pop(ended))

    def record(self, outcome: Outcome) -> None:
        suite = outcome.job.suite
        with self.lock:
            outcomes = self.outcomes[suite]
            outcomes.append(outcome)
            if len(outcomes) < self.expected[suite]:
                return
            verdict = "FAILED" if any(each.failed for each in outcomes) else "ok"
            began_s = min(each.began_s for each in outcomes)
            longest_s = max(each.took_s for each in outcomes)
            cpu_s = sum(each.cpu_s for each in outcomes)
            tests = sum(each.passed + each.failed for each in outcomes)
            self.say(f"{verdict:6} {began_s:6.0f} {self.now_s():6.0f} {longest_s:8.0f} {cpu_s:6.0f} {tests:6}  {suite}")

    def demand(self, suites: Iterable[str]) -> None:
        """Counts a failure for each of these suites that has not run."""
        for suite in suites:
            if not self.outcomes.get(suite):
                self.say(f"No test of {suite} has run. If it is gone, remove it from scripts/check/weights.py.")
                self.record(Outcome(Job(suite, []), self.now_s(), 0, 0, passed=0, failed=1, kept_log=None))

    def print_heading(self) -> None:
        self.say(f"{'':6} {'from s':>6} {'to s':>6} {'longest':>8} {'CPU s':>6} {'tests':>6}")

    def print_oldest_jobs(self) -> None:
        with self.lock:
            oldest = [f"{job} ({self.now_s() - began_s:.0f} s)" for job, (_, began_s) in self.running.items()]
        self.say(f"At {self.now_s():.0f} s, {len(oldest)} running: {', '.join(oldest[:3])}")

    def conclude(self, times_file: Path) -> bool:
        """Prints the failures and the totals, and says whether everything passed."""
        outcomes = [outcome for suite in self.outcomes.values() for outcome in suite]
        rows = [f"{each.began_s:.1f}\t{each.took_s:.1f}\t{each.cpu_s:.1f}\t{each.job}\n" for each in outcomes]
        times_file.parent.mkdir(parents=True, exist_ok=True)
        times_file.write_text("began_s\ttook_s\tcpu_s\tjob\n" + "".join(rows))
        cpu_minutes = sum(outcome.cpu_s for outcome in outcomes) / 60
        self.say(f"\nIt took {self.now_s():.0f} s and {cpu_minutes:.0f} CPU-minutes. Each test's time is in {times_file}")
        for outcome in outcomes:
            if outcome.failed:
                kept = f", and in {outcome.kept_log}" if outcome.kept_log else ""
                self.say(f"FAILED {outcome.job}. Its output is above{kept}")
        failed = sum(outcome.failed for outcome in outcomes)
        self.say(f"{sum(outcome.passed for outcome in outcomes)} passed, {failed} failed")
        return failed == 0
