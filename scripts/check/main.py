"""What scripts/check.sh runs, and in which order.

The build comes first, beside the checks that need none. Then each test gets cores of its own, since most have real
clocks and fail if they are starved. What has no clock runs beside them at idle priority, only in the time that
they leave: the simulators from the moment they are built, and clippy, rustdoc and the planted bugs after the build.
"""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from harnesses import THREADS, Executable
from jobs import APART, CORES, IDLE, ROOT, Job, Runner
from weights import QUICK_TARGETS, SIMULATIONS, WEIGHTS

TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
WORKSPACE = ["--release", "--locked", "--workspace"]
GO_MODULES = ["crates/kafka-server/tests/clients/go", "examples/clients/kafka/go"]
PROGRESS_INTERVAL_S = 120
# Most take every core, but end with a few long seeds, and some run their seeds in turn.
SIMULATIONS_AT_ONCE = 2

# The fast check compiles the workspace incrementally and with little optimisation. It shares the dependencies with
# the usual build, and its binaries go to a folder of their own, so that they never replace a release's.
FAST_PROFILE = ["opt-level=1", "debug=0", "incremental=true", 'package."*".opt-level=3']
FAST_OPTIONS = [f"--config=profile.release.{setting}" for setting in FAST_PROFILE]
FAST_FOLDERS = {"CARGO_BUILD_BUILD_DIR": str(TARGET), "CARGO_TARGET_DIR": str(TARGET / "fast")}


def checks_of_the_source() -> list[Job]:
    return [
        Job("format", ["cargo", "fmt", "--all", "--check"]),
        Job("layout", ["scripts/layout.sh"]),
        Job("scheduler", [sys.executable, "-B", "scripts/check/test_jobs.py"]),
        Job("linters", ["scripts/lint.sh"]),
        Job("docs", ["scripts/docs.sh"]),
        Job("list-of-planted-bugs", ["scripts/planted-bugs.sh", "--check"]),
    ]


def checks_of_the_binaries() -> list[Job]:
    ledgerline = str(TARGET / "release/ledgerline")
    independent = "checks/independent/run.sh"
    folders = ["operations", "independent", "old-ledgers", "formats", "release"]
    return [
        *(Job(folder, [f"checks/{folder}/run.sh", ledgerline]) for folder in folders),
        Job("power-cuts", [independent, "--power-cuts", ledgerline]),
        Job("outputs-and-timers", [independent, "--outputs", ledgerline]),
        Job("scopes-and-indexes", [independent, "--scopes", ledgerline]),
        Job("random-programs", ["tools/fuzz/run.sh", f"{ledgerline}-fuzz"]),
        Job("known-bugs", ["checks/known-bugs/run.sh", ledgerline, "--jobs", "4"], is_always_printed=True),
    ]


def go_modules() -> list[Job]:
    folders = GO_MODULES if shutil.which("go") else []
    return [Job("go-modules", ["go", "build", "-buildvcs=false", "-o", os.devnull], folder=ROOT / folder) for folder in folders]


def clippy(options: list[str]) -> Job:
    return Job("clippy", [*IDLE, "cargo", "clippy", *WORKSPACE, "--all-targets", *options, "--", "-D", "warnings"])


class Check:
    def __init__(self) -> None:
        self.runner = Runner()
        self.threads = ThreadPoolExecutor(32)
        self.simulators = ThreadPoolExecutor(SIMULATIONS_AT_ONCE)
        self.begun: list[Future[bool]] = []
        self.tests: list[Job] = []

    def start(self, *jobs: Job) -> Future[bool]:
        """Runs jobs in turn, beside everything else."""
        self.begun.append(self.threads.submit(lambda: all([self.runner.run(job) for job in jobs])))
        return self.begun[-1]

    def build(self, job: Job, take: Callable[[Executable], None]) -> bool:
        def read_line(line: bytes) -> None:
            if executable := Executable.announced_in(line):
                take(executable)

        # Lower than the tests of anyone else on this machine, and far above the simulators.
        job.command = ["nice", "-n", "10", *job.command, "--message-format=json-render-diagnostics"]
        return self.runner.run(job, read_line)

    def take_tests(self, executable: Executable) -> None:
        if not executable.is_test:
            return
        if executable.suite() in SIMULATIONS:
            jobs = executable.jobs(IDLE)
            self.runner.expect(jobs)
            self.begun += [self.simulators.submit(self.runner.run, job) for job in jobs]
        else:
            self.tests += executable.jobs()

    def run_fast(self) -> None:
        for job in checks_of_the_source():
            self.start(job)
        targets = ["--lib", *(f"--test={target}" for target in QUICK_TARGETS)]
        command = ["cargo", "test", "--no-run", *WORKSPACE, *FAST_OPTIONS, *targets]
        if not self.build(Job("build", command, environment=FAST_FOLDERS), self.take_tests):
            return
        self.start(clippy(FAST_OPTIONS))
        self.start(Job("300-seeds", [*IDLE, str(TARGET / "fast/release/simulate"), "0..300"]))
        # On a disk these tests mostly wait for fsync. The full check runs them there.
        if os.path.isdir("/dev/shm") and shutil.disk_usage("/dev/shm").free > 4 << 30:
            for job in self.tests:
                job.environment["TMPDIR"] = "/dev/shm"
        self.runner.run_by_weight(self.tests)

    def run_all(self) -> None:
        for job in [*checks_of_the_source(), Job("licences", ["scripts/licences.sh"])]:
            self.start(job)
        # Tests have no network, so what they need is fetched first.
        tools_of_tpcc = Job("tools-of-tpcc", ["examples/tpcc/checks/python.sh", "-c", "pass"])
        downloads = [self.start(*go_modules()), self.start(tools_of_tpcc)]

        def take(executable: Executable) -> None:
            self.take_tests(executable)
            if Path(executable.path) == TARGET / "release/ledgerline":
                fetch = [executable.path, "local", "fetch"]
                newer = Job("jars-of-kafka-4.4", fetch, environment={"LEDGERLINE_KAFKA": "4.4"})
                downloads.append(self.start(Job("jars", fetch), newer))
            elif executable.suite() == "trials/bench" and shutil.which("go"):
                self.tests += executable.jobs_of_ignored("franz_go")

        if not shutil.which("go"):
            self.runner.say("skipped: the settings for franz-go, as Go is not installed")
        # `--all-targets` would also compile as benchmarks the binaries that have no tests.
        command = ["cargo", "build", *WORKSPACE, "--lib", "--bins", "--tests", "--examples", "--timings"]
        if not self.build(Job("build", command), take):
            return
        # Tests need the other cores from now on.
        os.environ["CARGO_BUILD_JOBS"] = str(max(1, CORES // 2))
        # These take turns at cargo's lock. The tests run without cargo, so that holds up none of them.
        self.start(Job("planted-bugs", [*IDLE, "scripts/planted-bugs.sh", "--sample", "12"], is_always_printed=True))
        rustdoc = [*IDLE, "cargo", "doc", *WORKSPACE, "--no-deps"]
        self.start(clippy([]), Job("rustdoc", rustdoc, environment={"RUSTDOCFLAGS": "-D warnings"}))
        doctests = ["cargo", "test", *WORKSPACE, "--no-fail-fast", "--doc"]
        self.start(Job("doctests", [*IDLE, APART, *doctests], environment={"RUST_TEST_THREADS": THREADS}, has_summaries=True))
        for download in downloads:
            download.result()
        self.runner.run_by_weight([*checks_of_the_binaries(), *self.tests])

    def show_progress(self) -> None:
        while True:
            time.sleep(PROGRESS_INTERVAL_S)
            self.runner.print_oldest_jobs()

    def abort(self, status: int) -> None:
        """Ends the running jobs and this process, without waiting for its other threads."""
        with self.runner.lock:
            for job in self.runner.running:
                self.runner.end(job)
            os._exit(status)


def main() -> bool:
    check = Check()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda received, _: check.abort(128 + received))
    threading.Thread(target=check.show_progress, daemon=True).start()
    if subprocess.run([APART, "--can"], check=False).returncode:
        check.runner.say("skipped: namespaces for each test, as this user may make none, or `ip` is missing")
    check.runner.print_heading()
    try:
        is_fast = "--fast" in sys.argv
        check.run_fast() if is_fast else check.run_all()
        is_built = not any(outcome.failed for outcome in check.runner.outcomes["build"])
        if not is_built:
            check.simulators.shutdown(cancel_futures=True)
        for future in check.begun:
            if not future.cancelled():
                future.result()
        if is_built and not is_fast:
            check.runner.demand([*WEIGHTS, *sorted(SIMULATIONS)])
    except Exception:
        sys.excepthook(*sys.exc_info())
        check.abort(2)
    return check.runner.conclude(TARGET / "check-times.tsv")


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
