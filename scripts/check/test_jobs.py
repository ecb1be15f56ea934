"""The check must notice every failure, and must not crowd the cores."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from jobs import Job, Runner, next_to_start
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


@patch("jobs.CORES", 8)
@patch.dict(WEIGHTS, light=Weight(1), heavy=Weight(2), huge=Weight(20))
class Schedule(unittest.TestCase):
    def next_suite(self, waiting, running):
        job = next_to_start([Job(suite, []) for suite in waiting], [Job(suite, []) for suite in running])
        return job and job.suite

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
