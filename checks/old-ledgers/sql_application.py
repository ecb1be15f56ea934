"""Ledgers of a SQL application after a deploy, each with its backup, whose tables are large enough for every kind of storage.

usage: sql_application.py BINARY RELEASE PORT    # makes that release's four archives

A node holds `accounts` only as an image, and the newest `entries` in row files. The order log has events of both versions.
"""

import hashlib
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ledgers import TUNING, Cluster, Json, Ledger, make_archives, tables

ACCOUNTS, EVENTS, MOST_BATCHES = 200, 500, 60
CENTURY_S = 100 * 365 * 24 * 3600
FIRST_VERSION = """
CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL CONSTRAINT too_rich CHECK (balance < 1000000));
CREATE TABLE entries (number bigint PRIMARY KEY, account bigint NOT NULL, memo text NOT NULL);

CREATE PROCEDURE pay(_id uuid, _number bigint, _account bigint, _amount numeric, OUT _balance numeric) LANGUAGE plpgsql AS $$
DECLARE
    memo text := 'a line of a long memo, ';
BEGIN
    INSERT INTO accounts (id, balance) VALUES (_account, _amount)
        ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + _amount RETURNING balance INTO _balance;
    FOR pass IN 1..5 LOOP
        memo := memo || memo;
    END LOOP;
    INSERT INTO entries VALUES (_number, _account, memo);
END $$;
CALL ledgerline.stream('pay', partitions => 2, once_per_id => '36500 days');
"""
SECOND_VERSION = FIRST_VERSION.replace("< 1000000));", "< 1000000), tier integer NOT NULL DEFAULT 7);").replace("a line", "a part")


def payment(number: int) -> Json:
    """One in a hundred is rejected, and every other id is in capitals."""
    uuid = f"abcdef00-0000-4000-8000-{number:012x}"
    amount = "2000000" if number % 100 == 99 else f"{number % 7}.25"
    return {"id": uuid.upper() if number % 2 else uuid, "number": number, "account": number % ACCOUNTS, "amount": amount}


def pay(ledger: Ledger, batch: int, key: str | None) -> str:
    events = "\n".join(json.dumps(payment(number)) for number in range(batch * EVENTS, (batch + 1) * EVENTS))
    return ledger.request("streams/pay/batch", events, key)


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def outcomes(answers: str) -> str:
    """A digest of what a repeat shares with its first result."""
    return digest(json.dumps([[result.get(name) for name in ("id", "status", "reason", "balance")] for result in map(json.loads, answers.splitlines())]))


def exported(ledger: Ledger, out: Path, *source: str | Path) -> str:
    """A digest of the application's own tables."""
    ledger.run("snapshot", "export", *source, "--out", out)
    return digest(json.dumps([rows for name, rows in sorted(tables(out).items()) if name.startswith(("accounts.", "entries."))]))


def has_every_storage(ledger: Ledger) -> bool:
    return all(any(file.is_file() for file in ledger.folder.glob(f"**/store/{folder}/**/*")) for folder in ("images", "rows"))


def create(ledger: Ledger, file: Path) -> None:
    file.write_text(FIRST_VERSION)
    cluster_flags = ["--brokers", "0", "--no-s3", "--port-base", str(ledger.port), "--app"]
    ledger.start(*cluster_flags if isinstance(ledger, Cluster) else [], file)
    ledger.stop()
    retention = [f"[topics]\nretention_seconds = {CENTURY_S}"] if isinstance(ledger, Cluster) else []
    ledger.config.write_text("\n".join([re.sub(r"\[tuning\][^\[]*", "", ledger.config.read_text()), *retention, "[tuning]", *TUNING, ""]))
    ledger.start()


def make(ledger: Ledger, ending: str, site: Path) -> None:
    file = site / "pay.sql"
    create(ledger, file)
    answers: list[str] = []

    def pay_next() -> None:
        answers.append(pay(ledger, len(answers), f"batch-{len(answers)}"))

    with subprocess.Popen(ledger.follower(site / "backup")) as follower:
        try:
            pay_next()
            file.write_text(SECOND_VERSION)
            ledger.run("deploy", file, "--config", ledger.config)
            while not has_every_storage(ledger):
                assert len(answers) < MOST_BATCHES, "the tables never got an image and row files"
                pay_next()
                ledger.request("checkpoints", "")
            pay_next()
            time.sleep(10)  # If the follower needs longer, the export fails.
        finally:
            follower.kill()
    ledger.kill_nodes() if ending == "killed" else ledger.stop()
    epoch = json.loads(answers[-1].splitlines()[-1])["epoch"]
    seen: Json = {"port": ledger.port, "epoch": epoch, "answers": list(map(digest, answers)), "outcomes": list(map(outcomes, answers))}
    with tempfile.TemporaryDirectory() as scratch:
        seen["tables"] = exported(ledger, Path(scratch, "export"), "--from-backup", site / "backup", "--epoch", str(epoch))
    (site / "sent.json").write_text(json.dumps(seen))


def check_all(ledger: Ledger, seen: Json, out: Path) -> None:
    """A retry gets its first answer by its key, and its first outcome by its id. Neither changes a table."""
    batches = range(len(seen["answers"]))
    assert [digest(pay(ledger, batch, f"batch-{batch}")) for batch in batches] == seen["answers"]
    assert [outcomes(pay(ledger, batch, None)) for batch in batches] == seen["outcomes"]
    assert exported(ledger, out, "--config", ledger.config) == seen["tables"]


def check(ledger: Ledger, seen: Json, site: Path) -> None:
    """Everything is as the earlier release showed it: in its backup, in its format, and in this release's."""
    assert exported(ledger, site / "restored", "--from-backup", site / "backup", "--epoch", str(seen["epoch"])) == seen["tables"]
    ledger.move_ports(seen["port"])
    ledger.start()
    check_all(ledger, seen, site / "replayed")
    # The follower is gone for good, and would otherwise be waited for.
    for report in ledger.folder.glob("**/backups/reports/*.json"):
        report.unlink()
    ledger.finish_upgrade()
    check_all(ledger, seen, site / "upgraded")
    ledger.restart()
    check_all(ledger, seen, site / "restarted")


if __name__ == "__main__":
    _, binary, release, port = sys.argv
    make_archives(Path(binary), f"{release}-sql", int(port), make)
