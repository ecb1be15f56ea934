"""Has a real Prometheus watch a secured local cluster, with the files in deploy/, while log servers fail.

    alerts.py LEDGERLINE CLUSTER_DIR

An alert counts as raised while it is pending, since `promtool test` checks how long each one waits.
"""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from pathlib import Path

PATIENCE_SECONDS = 180
DEPLOYED = Path(__file__).resolve().parents[2] / "deploy/prometheus"

binary, folder = sys.argv[1], Path(sys.argv[2]).resolve()
processes = json.loads((folder / "cluster.json").read_text())["processes"]
nodes, log_servers = ([it for it in processes if it["role"] == role] for role in ["node", "log"])
with socket.create_server(("127.0.0.1", 0)) as probe:
    address = f"127.0.0.1:{probe.getsockname()[1]}"


def write_configuration():
    """Changes only what an operator would, and the intervals."""
    text = (DEPLOYED / "prometheus.yaml").read_text()
    for prefix, members in [("node", nodes), ("log", log_servers)]:
        text = re.sub(rf'\["{prefix}-.*\]', json.dumps([it["http"] for it in members]), text)
    for old, new in [
        ("scrape_interval: 15s", "scrape_interval: 1s\n  evaluation_interval: 1s"),
        ("alerts.yaml", DEPLOYED / "alerts.yaml"),
        ("/etc/prometheus/ledgerline-ca.pem", folder / "secrets/ca.pem"),
        ("/etc/prometheus/ledgerline-metrics.token", folder / "secrets/metrics.token"),
    ]:
        text = text.replace(old, str(new))
    (folder / "prometheus.yaml").write_text(text)
    return folder / "prometheus.yaml"


def query(expression):
    url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as answer:
            return json.load(answer)["data"]["result"]
    except OSError:
        return []


def raised():
    """Leaves out the alerts that a busy machine can raise by itself."""
    found = query('ALERTS{alertname!~"Ledgerline(SlowEpochs|FrequentElections|LogDiskFilling)"}')
    return {it["metric"]["alertname"].removeprefix("Ledgerline") for it in found}


def expect(what, holds):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline, f"expected that {what}; the alerts are {raised()}"
        time.sleep(0.2)
    print("ok:", what, flush=True)


def is_sound():
    return len(query("up == 1")) == len(nodes + log_servers) and not raised()


def losing_log_servers():
    expect("every process is scraped, and no alert is raised", is_sound)
    metrics = set(re.findall(r"ledgerline_log_\w+", (DEPLOYED / "alerts.yaml").read_text()))
    expect("the log servers export what the rules use", lambda: all(map(query, metrics)))

    os.kill(log_servers[0]["pid"], signal.SIGKILL)
    expect("one dead log server is only a warning",
           lambda: raised() - {"LogServerLagging"} == {"LogServerDown", "LaneAtRisk"})
    os.kill(log_servers[1]["pid"], signal.SIGKILL)
    expect("the loss of a second is critical", lambda: {"LaneWithoutLeader", "LogServerNotReady"} <= raised())
    os.kill(log_servers[2]["pid"], signal.SIGKILL)
    expect("the nodes report the loss of all", lambda: "OrderLogUnusable" in raised())

    subprocess.run([binary, "local", "up", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    expect("every alert ends once they run again", is_sound)


command = ["prometheus", f"--config.file={write_configuration()}", f"--storage.tsdb.path={folder / 'prometheus'}",
           f"--web.listen-address={address}", "--log.level=error"]
with subprocess.Popen(command) as prometheus:
    try:
        losing_log_servers()
    finally:
        prometheus.kill()
