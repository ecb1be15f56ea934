"""The order log comes back from a backup, and lacks one batch whose result is in Kafka. The ledger halts, as it should. But the only way
on is an export of the last checkpoint, which also lacks the acknowledged events that the log still holds."""
from rig import *
with Rig() as rig:
    def need(holds, what): holds or (print("the set-up failed:", what), exit(2))
    def post(id): return call(rig.http[0], "/v1/streams/transfers/events", transfer(id, 1, 2, 1), {"Idempotency-Key": id})[0] == 200
    def publish(id): need(until(lambda: post(id) and id in str(rig.consume("transfers.posted")), 120) is not None, f"{id} was not published")
    def kill(*prefixes):
        for prefix in prefixes: rig.signal(prefix, signal.SIGKILL)
        ports = [int(it["http"].rsplit(":", 1)[1]) for name, it in rig.processes.items() if name.startswith(prefixes)]
        need(until(lambda: all("Refused" in call(port, "/healthz")[1] for port in ports), 120) is not None, "a process lives on")
    need(rig.up("--shards", 1, "--replicas", 1, "--brokers", 1, "--lanes", 1, "--log-servers", 1, "--port-base", PORT,
                "--tune", "memory_mib=512", "--tune", "checkpoint_interval_ms=3600000", *rig.wallets(10, 0))[0] == 0, "local up")
    log, backup, out = rig.dir / "c/log-0", rig.dir / "backup", rig.dir / "export"
    publish("still-in-the-log")
    kill("log"), shutil.copytree(log, backup), rig.start("log-0")
    publish("lost-from-the-log")
    kill("node"), rig.kill("log-0"), shutil.rmtree(log), backup.rename(log), rig.start("log-0", "node-0-0")
    need(until(lambda: rig.running["node-0-0"].poll() is not None, 120) is not None and "halted" in rig.status(), "the ledger did not halt")

    cli("order-log", "recover", "--config", rig.config, "--accept-data-loss")
    exports = (cli("snapshot", "export", "--config", rig.config, "--out", out, *flags)[0] for flags in ([], ["--accept-missing-events"]))
    need(0 in exports, "no export")
    if "still-in-the-log" in (out / "entries.csv").read_text(): print("the export holds what the log does"), exit(0)
    print("BUG: no export holds an acknowledged event that is still in the order log"), exit(1)
