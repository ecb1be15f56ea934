"""Makes the runs of release.toml side by side, and says of each promise whether it held, broke or was not checked.

It fails if a run does. A promise that only a known issue breaks is counted as broken, but does not fail it.
"""

import argparse
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
OLDER_LIST = HERE.parents[1] / "journal/runs/older-promises.md"
PLAN = tomllib.loads((HERE / "release.toml").read_text())
BINARIES, PATIENCE_S = ("ledgerline", "cards", "desk", "ledgerline-fuzz"), 1200
HELD, BROKE, NOT_CHECKED = "held", "BROKE", "not checked"


class Outcome(NamedTuple):
    held: set[str]
    broke: set[str]


def read_promises() -> dict[str, list[str]]:
    """The cells of each promise's row, by its id. The rows L are conditions, and no promises."""
    rows = re.findall(r"^\| (?!L)([A-Z]+\d+) \| (.*) \|$", OLDER_LIST.read_text(), re.MULTILINE)
    return {name: cells.split(" | ") for name, cells in rows}


PROMISES = read_promises()


def ids(text: str) -> set[str]:
    """Expands a list such as `B1 D3-D5`."""
    spans = re.findall(r"([A-Z]+)(\d+)(?:-\1(\d+))?", text)
    named = {f"{letters}{number}" for letters, first, last in spans for number in range(int(first), int(last or first) + 1)}
    if unknown := named - PROMISES.keys():
        raise ValueError(f"{OLDER_LIST.name} lacks {sorted(unknown)}")
    return named


def outcome_of(checks: set[str], code: int | None, output: str) -> Outcome:
    """A failed run upholds nothing. It breaks the promises whose rows name a judge that objected, or else all of its own."""
    if code == 0:
        return Outcome(set() if re.search("^skipped: ", output, re.MULTILINE) else checks, set())
    judges = [one or other for one, other in re.findall(r"^BROKEN:? (\w+)|^(\w+): BROKEN", output, re.MULTILINE)]
    return Outcome(set(), {name for name in checks if any(f"`{judge}`" in PROMISES[name][2] for judge in judges)} or checks)


def make_run(name: str, options: argparse.Namespace) -> Outcome:
    run, folder, began = PLAN["runs"][name], options.folder / name, time.monotonic()
    seed = options.seed + list(PLAN["runs"]).index(name)
    values = {binary: options.ledgerline.with_name(binary) for binary in BINARIES} | {"folder": folder, "seed": seed}
    program, *words = (word.format_map(values) for word in run["command"].split())
    with open(log := folder.with_suffix(".log"), "w") as output:
        command = [*[sys.executable, "-u"] * program.endswith(".py"), HERE / program, *words]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
    for patience_s, how in ((PATIENCE_S, signal.SIGTERM), (30, signal.SIGKILL)):
        with suppress(subprocess.TimeoutExpired):
            child.wait(patience_s)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, how)
    outcome = outcome_of(ids(run["checks"]), child.wait(), log.read_text(errors="replace"))
    word = "FAILED" if outcome.broke else "passed" if outcome.held else "skipped"
    print(f"{word:7} {time.monotonic() - began:4.0f} s  {name}, with seed {seed}" + f"; see {log}" * bool(outcome.broke), flush=True)
    if not outcome.broke:
        shutil.rmtree(folder, ignore_errors=True)
    return outcome


def verdict(promise: str, outcomes: dict[str, Outcome]) -> tuple[str, list[str]]:
    broke = [name for name, outcome in outcomes.items() if promise in outcome.broke]
    broke += [f"known: {name}" for name, text in PLAN["known"].items() if promise in ids(text)]
    held = [name for name, outcome in outcomes.items() if promise in outcome.held]
    return (BROKE, broke) if broke else (HELD if held else NOT_CHECKED, held)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ledgerline", type=lambda path: Path(path).resolve(), help=f"with {', '.join(BINARIES[1:])} beside it")
    parser.add_argument("folder", type=lambda path: Path(path).resolve(), help="a new folder for each run's output, and what a failed one leaves")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the first run; default: a fresh one")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="default: one for three cores")
    parser.add_argument("--only", nargs="+", choices=PLAN["runs"], default=list(PLAN["runs"]), metavar="RUN")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = dict(zip(options.only, pool.map(lambda name: make_run(name, options), options.only), strict=True))
    verdicts = {promise: verdict(promise, outcomes) for promise in PROMISES}
    for promise, (word, causes) in verdicts.items():
        print(f"{promise:4} {word:11}  {PROMISES[promise][0]:70.70}  {', '.join(causes)}")
    failed = [name for name, outcome in outcomes.items() if outcome.broke]
    counts, by_runs = Counter(word for word, _ in verdicts.values()), {promise for outcome in outcomes.values() for promise in outcome.broke}
    print(f"Seed {options.seed}: {len(failed)} of {len(outcomes)} runs failed.", *failed)
    print(f"{counts[HELD]} held, {counts[BROKE]} broke ({counts[BROKE] - len(by_runs)} by known issues alone), {counts[NOT_CHECKED]} not checked")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
