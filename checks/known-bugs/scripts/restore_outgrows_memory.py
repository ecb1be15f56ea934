"""A replica is down while rows are written that compress well, and is then started on its own disk.

A restore reads a piece of changes whole into memory if it is under 16 MiB *as compressed*. The script plays the out-of-memory killer at
twice `memory_mib`, as a container's limit would. Every further start reads the same piece. Exits 1 if the node gets that large."""
from rig import *
MIB, PAD, EVENTS = 512, int(os.environ.get("PAD", 20000)), int(os.environ.get("EVENTS", 160))
with Rig() as rig:
    rig.write(tuning=f"memory_mib = {MIB}\n[order_log]\nlanes = 1")
    (rig.dir / "tables").mkdir()
    (rig.dir / "tables/flat.csv").write_text("id,v,pad\n" + "".join(f"{10**9 + i},1,{os.urandom(100).hex()}\n" for i in range(150_000)))
    if cli("init", "--config", rig.config, "--from", rig.dir / "tables")[0] != 0: print("is this the probe application?"), exit(2)
    rig.start("log0", "log1", "log2", "node0", "node1")
    ready = lambda n: call(PORT + n, "/readyz")[0] == 200
    if until(lambda: ready(0) and ready(1), 60) is None: print("the cluster did not start"), exit(2)
    def peak(name):
        lines = Path(f"/proc/{rig.running[name].pid}/status").read_text().splitlines()
        return max([int(it.split()[1]) >> 10 for it in lines if it.startswith("VmHWM")], default=0)
    rig.kill("node1", how=signal.SIGTERM)
    for n in range(EVENTS):
        event = json.dumps({"ops": [[0, 3, n * 500, 1, 500, 10**9, 7, PAD]], "abort": False})
        if '"applied"' not in call(PORT, "/v1/streams/ops/events", event, timeout=40)[1]: print("an event failed"), exit(2)
    call(PORT, "/v1/checkpoints", b"", timeout=40)
    print(f"node0 wrote {EVENTS * 500 * PAD >> 20} MiB of rows, and peaked at {peak('node0')} MiB")
    peaks = []
    for _ in range(3):
        rig.start("node1")
        until(lambda: peak("node1") > 2 * MIB or ready(1), 60)
        peaks.append(peak("node1")), rig.kill("node1")
        if peaks[-1] <= MIB * 5 // 4: break
    if max(peaks) <= MIB * 5 // 4: print(f"the node came back within {max(peaks)} MiB"), exit(0)
    print(f"BUG: with memory_mib = {MIB}, the node's starts reached {peaks} MiB, where they were killed")
    exit(1)
