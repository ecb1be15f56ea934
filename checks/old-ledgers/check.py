"""Opens each ledger that an earlier release made, and goes on where it ended.

usage: check.py BINARY [--earlier BINARY]... [WORD...]

Only the archives whose names hold all the words are opened. Each `--earlier` binary must refuse
the ledger afterwards.
"""

import argparse
import fcntl
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import features
import scopes
import small_examples
import sql_application
from ledgers import HERE, KINDS, PATIENCE_S, VECTORS, Cluster, Embedded, Ledger, tables, vectors

# The upgrade steps of CHANGELOG.md, as flags of the first start.
FIRST_START_FLAGS: dict[str, list[str]] = {"61cd04c": ["--application-unchanged"], "cf65cf9": [], "0.2.0": [], "b4edeaf4": [], "8be6bd15": []}
PORT_BLOCK = 8


def reserve_ports(count: int) -> int:
    """The first of so many ports, held until this process ends by the locks of `Ports` in tools/local."""
    locks = Path(f"/tmp/ledgerline-ports-{os.getuid()}")
    locks.mkdir(exist_ok=True)
    for first in range(22_000, 32_000 - count, count):
        held = [os.open(locks / str(block), os.O_CREAT | os.O_WRONLY) for block in range(first, first + count, PORT_BLOCK)]
        try:
            for lock in held:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            for lock in held:
                os.close(lock)
    raise RuntimeError("there are no free ports")


def check_answers(ledger: Ledger, answers: list[str]) -> None:
    """A retry gets the bytes that it got before, and Kafka still holds the results that it held."""
    for number, (vector, answer) in enumerate(zip(vectors(), answers, strict=False)):
        if ledger.is_posted(number):
            assert ledger.post(number, vector) == answer, f"vector {number} was answered {answer}"
        elif isinstance(ledger, Cluster):
            assert ledger.result(vector["topic"], json.loads(answer)["offset"]) == answer


def finish(ledger: Ledger, sent: int, out: Path) -> list[str]:
    """Sends the remaining vectors, and compares the tables with the contract's."""
    answers = [ledger.send(number, vector) for number, vector in enumerate(vectors()) if number >= sent]
    ledger.export(out)
    assert tables(out) == tables(VECTORS / "final")
    return answers


def check_refusal(earlier: Path, ledger: Ledger, out: Path) -> None:
    commands: list[list[str | Path]] = [["snapshot", "export", "--config", ledger.config, "--last-checkpoint", "--out", out]]
    if isinstance(ledger, Cluster):
        commands.append(["node", "--config", ledger.config, "--name", "node-0-0"])
    else:
        commands.append(["serve", "--dir", ledger.folder])
    for words in commands:
        ended = subprocess.run([earlier, *words], capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        assert ended.returncode == 1 and "format 9" in ended.stderr, f"{earlier} {words}: {ended.stderr}"


def check(archive: Path, site: Path, binary: Path, earlier: list[Path]) -> None:
    release, *example, kind, _ = archive.name.split("-")
    is_sql = example == ["sql"]
    binary = binary.with_name(example[0]) if example and not is_sql else binary
    subprocess.run(["tar", "-xf", archive, "--xattrs", "--no-same-owner", "-C", site], check=True)
    sent = json.loads((site / "sent.json").read_text())
    port = reserve_ports(Cluster.PORTS)
    ledger, copy = KINDS[kind](binary, site / "ledger", port), Embedded(binary, site / "copy", port)
    try:
        if is_sql:
            sql_application.check(ledger, sent, site)
            return
        if binary.name in small_examples.EXAMPLES:
            small_examples.check(ledger, sent, site)
            return
        if binary.name == "desk":
            scopes.check(ledger, sent, site)
            return
        if example:
            features.check(ledger, copy, site)
            return
        if isinstance(ledger, Cluster):
            ledger.move_ports()
        ledger.start(*FIRST_START_FLAGS[release])
        check_answers(ledger, sent["answers"])
        later = finish(ledger, len(sent["answers"]), site / "final")
        if isinstance(ledger, Cluster):
            ledger.run("verify", "--config", ledger.config, "--from", VECTORS / "genesis")
        ledger.finish_upgrade()
        ledger.restart()
        check_answers(ledger, sent["answers"] + later)
        ledger.kill_nodes()
        for other in earlier:
            check_refusal(other, ledger, site / "refused")
        ledger.stop()

        copy.start("--from", site / "export", "--tables-only")
        finish(copy, sent["exported"], site / "copied")
    finally:
        ledger.stop()
        copy.stop()


def passes(archive: Path, options: argparse.Namespace) -> bool:
    site = Path(tempfile.mkdtemp(prefix="old-ledger-"))
    try:
        check(archive, site, options.binary.resolve(), options.earlier)
    except (AssertionError, OSError, subprocess.SubprocessError):
        print(f"FAILED {archive.name}; its files and logs are in {site}\n{traceback.format_exc()}", flush=True)
        return False
    shutil.rmtree(site)
    print(f"ok {archive.name}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--earlier", type=Path, action="append", default=[])
    options = parser.parse_intermixed_args()
    archives = [it for it in sorted((HERE / "archives").iterdir()) if all(word in it.name for word in options.words)]
    with ThreadPoolExecutor(2) as pool:
        verdicts = list(pool.map(lambda archive: passes(archive, options), archives))
    print(f"{verdicts.count(True)} passed, {verdicts.count(False)} failed")
    return 0 if verdicts and all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
