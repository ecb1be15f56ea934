"""Runs the commands of deploy/systemd's units with that folder's configuration, on loopback.

    units.py LEDGERLINE NEW_DIR

Only hosts, ports, folders and the two stores are changed, and the change feed is turned on.
A Kafka client pays, and the backup must restore that.
"""

import json
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "checks/independent"))
from ports import free_ports  # noqa: E402

PATIENCE_SECONDS = 180
DEPLOYED = ROOT / "deploy/systemd"

binary, folder = sys.argv[1], Path(sys.argv[2]).resolve()
config = folder / "ledgerline.toml"
free = free_ports()
addresses: dict[tuple[str, str], str] = defaultdict(lambda: f"127.0.0.1:{next(free)}")
processes: list[subprocess.Popen[bytes]] = []


def localised(text: str, name: str = "") -> str:
    text = re.sub(r"([\w-]+)\.example:(\d+)", lambda it: addresses[it[1], it[2]], text)
    text = re.sub(r"\[::]:(\d+)", lambda it: addresses[name, it[1]], text)
    text = re.sub("/etc/ledgerline/|/var/lib/|s3://", f"{folder}/", text)
    return re.sub("region = .*\n", "", text).replace("/usr/local/bin/ledgerline", binary).replace("%i", name)


def start(unit: str, name: str) -> None:
    [command] = re.findall("ExecStart=(.*)", (DEPLOYED / f"{unit}.service").read_text())
    with (folder / f"{name}.log").open("w") as log:
        processes.append(subprocess.Popen(shlex.split(localised(command, name)), stdout=log, stderr=log))


def run(*command: str | Path, stdin: str = "") -> str:
    return subprocess.check_output(command, input=stdin, text=True, timeout=PATIENCE_SECONDS)


def wait_for(text: str, *arguments: str | Path) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while text not in (last := subprocess.run([binary, *arguments], capture_output=True, text=True)).stdout:
        assert time.monotonic() < deadline and all(it.poll() is None for it in processes), last
        time.sleep(0.2)


def pay() -> None:
    settings = ["security.protocol=sasl_ssl", f"ssl.ca.location={folder}/secrets/ca.pem", "sasl.mechanism=PLAIN"]
    settings += ["sasl.username=token", f"sasl.password={(folder / 'secrets/write.token').read_text().strip()}"]
    kcat = ["kcat", "-b", addresses["node-0-0", "9092"], "-p", "0", *(f"-X{it}" for it in settings)]
    run(*kcat, "-P", "-t", "transfers", stdin='{"id":"t","time":0,"from":1,"to":2,"amount":1200,"currency":"USD"}\n')
    assert json.loads(run(*kcat, "-C", "-t", "transfers.results", "-c", "1", "-q"))["balance"] == 8800


def wait_for_counted_changes() -> None:
    token = (folder / "secrets/metrics.token").read_text().strip()
    curl = ["curl", "-sSf", "--noproxy", "*", "--cacert", f"{folder}/secrets/ca.pem", "--oauth2-bearer", token]
    urls = [f"https://{address}/metrics" for (_, port), address in addresses.items() if port == "7070"]
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not re.search(r'\nledgerline_output_records_total{output="wallets.changes"} [1-9]', run(*curl, *urls)):
        assert time.monotonic() < deadline, "no node counts the payment's changes"
        time.sleep(0.2)


def main() -> None:
    folder.mkdir()
    tuning = "\n[tuning]\nmemory_mib = 512\ncores = 2\n"
    deployed = (DEPLOYED / "ledgerline.toml").read_text().replace("#[change_feed]\n#", "[change_feed]\n")
    config.write_text(localised(deployed) + tuning)
    backup = folder / "backup.toml"
    backup.write_text(localised((DEPLOYED / "backup.toml").read_text()))
    run(binary, "certificates", "--out", folder / "secrets", "--hosts", "127.0.0.1")
    run(binary, "init", "--fix-topics", "--config", config, "--from", ROOT / "examples/tallyway/vectors/genesis")
    for name in re.findall('^name = "(.*)"', config.read_text(), re.M):
        start("ledgerline-log@" if name.startswith("log") else "ledgerline@", name)
    for zone in "abc":
        wait_for(f"zone eu-west-1{zone} would be borne", "status", "--config", config)
    start("ledgerline-backup", "backup")
    wait_for("Every node is ready", "status", "--config", config)
    pay()
    wait_for_counted_changes()
    wait_for("It has epoch", "backup", "list", "--from", backup)
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        run(binary, "snapshot", "export", "--from-backup", backup, "--format", "csv", "--out", folder / "restored")
        if "1,USD,8800" in (folder / "restored/wallets.csv").read_text().splitlines():
            break
        assert time.monotonic() < deadline, "the backup lacks the payment"
        shutil.rmtree(folder / "restored")
    print("ok: the units' commands serve a Kafka client in three zones, and back its payment up")


try:
    main()
finally:
    for process in processes:
        process.kill()
        process.wait()
