"""The check must notice every failure, and must not crowd the cores."""

import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from cores import Cores
from jobs import APART, Job, Runner
from weights import WEIGHTS, Weight


def shell(script, **details):
    return Job("suite", ["sh", "-c", script], **details)


def summary(passed, failed):
    return f"echo 'test result: done. {passed} passed; {failed} failed; 0 ignored'"


class Verdicts(unittest.TestCase):
    def report(self, *jobs, demanded=()):
        runner = Runner()
        said = []
        with tempfile.TemporaryDirectory() as folder, patch("tempfile.tempdir", folder), patch.object(runner, "say", said.append):
            runner.run_by_weight(list(jobs))
            runner.demand(demanded)
            has_passed = runner.conclude(Path(folder, "times.tsv"))
        return has_passed, said

    def test_single_tests_whole_suites_and_scripts_are_counted(self):
        whole = shell(f"{summary(3, 0)}; {summary(4, 0)}", has_summaries=True)
        has_passed, said = self.report(shell(summary(1, 0), test="one"), whole, shell("echo 'skipped: a part'"))
        self.assertEqual((has_passed, said[-1]), (True, "9 passed, 0 failed"))
        self.assertIn("skipped: a part", said)

    def test_a_failure_is_printed_and_stops_no_other_job(self):
        has_passed, said = self.report(shell("echo $((6 * 7)) apples >&2; exit 1"), shell("true"))
        self.assertEqual((has_passed, said[-1]), (False, "1 passed, 1 failed"))
        self.assertIn("42 apples", "".join(said))

    def test_a_test_that_did_not_run_has_failed(self):
        has_passed, said = self.report(shell(summary(0, 0), test="absent"))
        self.assertEqual((has_passed, said[-1]), (False, "0 passed, 1 failed"))

    def test_a_suite_that_was_not_found_has_failed(self):
        has_passed, said = self.report(shell("true"), demanded=["suite", "absent"])
        self.assertEqual((has_passed, said[-1]), (False, "1 passed, 1 failed"))

    def test_a_suite_that_dies_after_its_summary_has_failed(self):
        has_passed, said = self.report(shell(f"{summary(2, 0)}; kill -KILL $$", has_summaries=True))
        self.assertEqual((has_passed, said[-1]), (False, "2 passed, 1 failed"))

    def test_a_job_that_hangs_is_ended_and_has_failed(self):
        has_passed, said = self.report(shell("exec sleep 1000", deadline_s=0.1))
        self.assertEqual((has_passed, said[-1]), (False, "0 passed, 1 failed"))
        self.assertIn("has passed its deadline", said[0])

    @patch.dict(WEIGHTS, suite=Weight(1))
    def test_a_job_sees_only_its_own_cores(self):
        self.assertTrue(self.report(shell('test "$(nproc)" = 1'))[0])


@unittest.skipIf(subprocess.run([APART, "--can"], check=False).returncode, "this user may make no namespaces")
class Namespaces(unittest.TestCase):
    def test_a_job_may_take_a_port_that_is_in_use(self):
        with socket.create_server(("127.0.0.1", 0)) as server:
            listen = f"import socket; socket.create_server({server.getsockname()})"
            subprocess.run([APART, sys.executable, "-c", listen], check=True)

    def test_no_process_outlives_its_job(self):
        # The output ends only once every process that holds it has.
        subprocess.run([APART, "sh", "-c", "setsid sleep 1000 &"], stdout=subprocess.PIPE, timeout=500, check=True)


@patch.dict(WEIGHTS, new=Weight(1), light=Weight(1), heavy=Weight(2), huge=Weight(20))
class Schedule(unittest.TestCase):
    def next_suite(self, waiting, running):
        cores = Cores(range(8))
        taken = [core for suite in running for core in cores.take(suite)]
        self.assertEqual(len(taken), len(set(taken)))
        place = cores.next_to_start(waiting)
        return None if place is None else waiting[place]

    def test_a_suite_takes_half_of_the_cores_at_most(self):
        self.assertEqual(self.next_suite(["heavy", "light"], ["heavy"]), "heavy")
        self.assertEqual(self.next_suite(["heavy", "light"], ["heavy", "heavy"]), "light")

    def test_a_job_that_waits_for_cores_is_not_passed(self):
        self.assertIsNone(self.next_suite(["heavy", "light"], ["new"] * 7))

    def test_a_job_that_is_too_large_for_the_machine_runs_alone(self):
        self.assertEqual(self.next_suite(["huge"], []), "huge")
        self.assertIsNone(self.next_suite(["light"], ["huge"]))


if __name__ == "__main__":
    unittest.main()
