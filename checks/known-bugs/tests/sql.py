"""For scripts that bring an application in SQL, and count what it costs."""

import json
import os
import secrets
from contextlib import suppress
from pathlib import Path

from rig import PATIENCE_S, PORT, call, fetch_json, need

DOCUMENTS = """
CREATE TABLE documents (id bigint PRIMARY KEY, body text NOT NULL);
CREATE PROCEDURE put(_key bigint, _body text) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO documents VALUES (_key, _body) ON CONFLICT (id) DO UPDATE SET body = _body; END $$;
CALL ledgerline.stream('put');
CREATE PROCEDURE purge(_key bigint) LANGUAGE plpgsql AS $$
BEGIN DELETE FROM documents WHERE id = _key; END $$;
CALL ledgerline.stream('purge');
"""
DOCUMENT_BYTES = 10_000
QUEUE = """
CREATE TABLE jobs (queue bigint, id bigint, body text NOT NULL, PRIMARY KEY (queue, id));
CALL ledgerline.ordered('jobs');
CREATE PROCEDURE finish(_first bigint) LANGUAGE plpgsql AS $$
BEGIN FOR i IN 0..99 LOOP DELETE FROM jobs WHERE queue = 1 AND id = _first + i; END LOOP; END $$;
CALL ledgerline.stream('finish');
CREATE PROCEDURE take(_queue bigint, OUT _job bigint) LANGUAGE plpgsql AS $$
BEGIN
    SELECT id INTO _job FROM jobs WHERE queue = _queue ORDER BY id LIMIT 1;
    DELETE FROM jobs WHERE queue = _queue AND id = _job;
END $$;
CALL ledgerline.stream('take', repeats_are_harmless => true);
"""


def application(rig, text, name="application.sql"):
    (file := rig.dir / name).write_text(text)
    return file


def jobs(rig, count):
    "The arguments that start a ledger with so many jobs in queue 1."
    (rig.dir / "tables").mkdir()
    rows = "".join(f"1,{job},{secrets.token_hex(20)}\n" for job in range(count))
    (rig.dir / "tables/jobs.csv").write_text("queue,id,body\n" + rows)
    return ["--from", rig.dir / "tables"]


def documents(keys):
    "Events whose bodies hardly compress."
    return [{"key": key, "body": secrets.token_urlsafe(DOCUMENT_BYTES * 3 // 4)} for key in keys]


def apply(stream, events):
    status, text = call(PORT, f"/v1/streams/{stream}/batch", "\n".join(map(json.dumps, events)), timeout=PATIENCE_S)
    need(status == 200 and text.count('"applied"') == len(events), f"{stream} got {status} {text[:200]}")


def checkpoint():
    fetch_json(PORT, "/v1/checkpoints?wait_ms=50000", "")


def stored_bytes(rig):
    "What the rows take in an embedded ledger's checkpoint store."
    total = 0
    for folder, _, names in os.walk(rig.config.parent / "checkpoints"):
        for name in names:
            with suppress(FileNotFoundError):
                total += Path(folder, name).stat().st_size if name.endswith(".rows") else 0
    return total


def cpu_seconds(process, work):
    "The CPU time that a process takes during some work. A busy machine changes it far less than the time that passes."

    def so_far():
        fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    before = so_far()
    work()
    return so_far() - before
