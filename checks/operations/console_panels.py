"""Checks the console's zones, log servers, consumer groups, outputs, timers and backup in headless Chromium.

    console_panels.py CARDS CLUSTER_DIR    # a new cluster of examples/cards in three zones, with native topics
"""

import json
import os
import signal
import subprocess
import sys
import urllib.request
import uuid
from pathlib import Path

from browser import browser, expect, expect_no_errors, text
from confluent_kafka import Consumer, TopicPartition

HOLDS = 5
GROUP = "<b>notifier</b>"

binary, folder = sys.argv[1], Path(sys.argv[2])
cluster = json.loads((folder / "cluster.json").read_text())
node = next(it for it in cluster["processes"] if it["role"] == "node")
origin = "http://" + node["http"].split("://")[-1]


def rows(panel: str) -> list[list[str]]:
    script = "return [...document.querySelectorAll(arguments[0])].map((row) => [...row.cells].map((cell) => cell.textContent))"
    return browser.execute_script(script, f"#{panel}:not([hidden]) tbody tr")


def pending_timers() -> int | None:
    counts = [row[1] for row in rows("timers")]
    return sum(map(int, counts)) if counts and all(map(str.isdigit, counts)) else None


def send(hold: int, **action: str | int) -> None:
    event = json.dumps({"card": 1, "hold": str(uuid.UUID(int=hold)), **action}).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{origin}/v1/streams/card_events/events", event) as answer:
        result = json.load(answer)
    assert result["status"] == "applied", result


def timers_and_outputs() -> None:
    expect("no timer is pending", lambda: pending_timers() == 0)
    for hold in range(HOLDS):
        send(hold, action="authorise", merchant="inn", amount="1", seconds=3600)
    expect("each hold's timer is counted once", lambda: pending_timers() == HOLDS)
    send(0, action="void")
    expect("a cancelled timer is not counted", lambda: pending_timers() == HOLDS - 1)
    wanted = {("notices", str(HOLDS + 1)), ("cards.changes", str(HOLDS + 1))}
    expect("each notice and change is counted once", lambda: wanted <= {(row[0], row[2]) for row in rows("outputs")})


def groups() -> None:
    expect("there is no group yet", lambda: "No consumer" in text("#groups"))
    consumer = Consumer({"bootstrap.servers": cluster["kafka"], "group.id": GROUP, "enable.auto.commit": False})
    starts = [TopicPartition("notices", index, 0) for index in consumer.list_topics("notices").topics["notices"].partitions]
    consumer.commit(offsets=starts, asynchronous=False)
    expect("a group lags by all notices, and its name stays text", lambda: rows("groups") == [[GROUP, "0", "notices", str(HOLDS + 1)]])
    consumer.assign(starts)
    consumer.commit(consumer.consume(2)[-1], asynchronous=False)
    expect("its lag falls as it commits", lambda: rows("groups") == [[GROUP, "0", "notices", str(HOLDS - 1)]])
    consumer.close()


def backup() -> None:
    assert not rows("backups")
    with subprocess.Popen([binary, "backup", "follow", "--no-lease", "--config", folder / "ledgerline.toml", "--to", folder / "far-away"]) as follower:
        try:
            expect("the backup is shown", lambda: [row[0] for row in rows("backups")] == [str(folder / "far-away")])
        finally:
            follower.kill()
    expect("its lag grows without a follower", lambda: int(rows("backups")[0][2].removesuffix(" ms").replace(",", "")) > 5000)


def zones() -> None:
    expect("the loss of any zone would be borne", lambda: [row[2] for row in rows("zones")] == ["the ledger goes on"] * 3)
    expect("every log server is ready", lambda: [row[2] for row in rows("log-servers")] == ["ready"] * 3)
    expect_no_errors()
    lost = next(row[0] for row in rows("zones") if row[0] != node["zone"])
    for process in cluster["processes"]:
        if process.get("zone") == lost:
            os.kill(process["pid"], signal.SIGKILL)
    expect("the lost zone's log server is unreachable", lambda: [row[1] for row in rows("log-servers") if row[2] == "unreachable"] == [lost])
    expect("no other zone may fail now", lambda: [row[0] for row in rows("zones") if not row[2].startswith("it stops")] == [lost])


with browser:
    try:
        browser.get(origin)
        for step in [timers_and_outputs, groups, backup, zones]:
            step()
    except Exception:
        print(text("body"), browser.get_log("browser"), sep="\n", file=sys.stderr)
        raise
