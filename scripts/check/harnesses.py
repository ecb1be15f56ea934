"""Turns the test executables that cargo builds into jobs, one for each test."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from jobs import CORES, Job
from weights import weight_of

THREADS = str(max(2, min(8, CORES)))


@dataclass(frozen=True)
class Executable:
    target: str
    kind: str
    package: Path
    path: str
    is_test: bool

    @classmethod
    def announced_in(cls, cargo_message: bytes) -> "Executable | None":
        message = json.loads(cargo_message)
        if not message.get("executable"):
            return None
        target = message["target"]
        package = Path(message["manifest_path"]).parent
        is_test = message["profile"]["test"] and target["test"]
        return cls(target["name"], target["kind"][0], package, message["executable"], is_test)

    def suite(self) -> str:
        """Such as `cli/backup`, or `engine/lib` for a library's own tests."""
        return f"{self.package.name}/{'lib' if self.kind == 'lib' else self.target}"

    def jobs(self, prefix: list[str] | None = None) -> list[Job]:
        """A job for each test that is not ignored, or one for all if they must share a process."""
        command = [*(prefix or []), self.path]
        tests = None if weight_of(self.suite()).is_whole else self.list_tests()
        if tests is None:
            return [self.job(command, "")]
        ignored = self.list_tests("--ignored") or []
        return [self.job([*command, "--exact", test], test) for test in tests if test not in ignored]

    def jobs_of_ignored(self, word: str) -> list[Job]:
        tests = self.list_tests("--ignored", word)
        if not tests:
            raise LookupError(f"{self.suite()} has no ignored test whose name holds `{word}`.")
        return [self.job([self.path, "--ignored", "--exact", test], test) for test in tests]

    def job(self, command: list[str], test: str) -> Job:
        environment = {"CARGO_MANIFEST_DIR": str(self.package), "RUST_TEST_THREADS": THREADS}
        return Job(self.suite(), command, test, self.package, environment, has_summaries=True)

    def list_tests(self, *arguments: str) -> list[str] | None:
        """None if it does not answer as Rust's test harness does."""
        command = [self.path, "--list", "--format", "terse", *arguments]
        listed = subprocess.run(command, cwd=self.package, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        lines = listed.stdout.splitlines()
        if listed.returncode or not all(line.endswith(": test") for line in lines):
            return None
        return [line.removesuffix(": test") for line in lines]
