"""One batch of legal events rewrites and reads 110 rows of 64 KB, 7 MB in all. The node has
memory_mib = 2048 and counts on $CORES cores. As the container that docs/limits.md asks for would, this kills it at a quarter more."""
from rig import *
import re, sys, threading
MEMORY, CORES = 2048, int(os.environ.get("CORES", 8))
event = lambda *ops: json.dumps({"ops": [[table, kind, first, 1, count, 10**6, 0, pad] for table, kind, first, count, pad in ops]})
rewrite, filler = event((1, 3, 0, 110, 64000)), event((0, 0, 0, 1, 0))
# Each reader has small rows of its own, which keep it on another track than the writer.
own = lambda reader: (5, 3, 1000 * reader, 200, 0)
events = [event((0, 3, 0, 1, 0), (1, 3, 0, 110, 64000))] + [event(own(reader)) for reader in range(3)]
while len(events) < 12000:
    for reader in range(3): events += [event((1, 0, 0, 110, 0), own(reader)), rewrite]
    events += [filler] * 50
with Rig() as rig:
    rig.serve("--memory-mib", MEMORY), rig.kill("serve")
    config = rig.dir / "e/ledgerline.toml"
    config.write_text(config.read_text().replace("[tuning]", f"[tuning]\ncores = {CORES}"))
    if rig.serve() is None: sys.exit(2)
    for _ in range(10): call(PORT, "/v1/streams/a/batch", "\n".join([filler] * 16000), timeout=30)
    call(PORT, "/v1/checkpoints", b"")
    threading.Thread(target=call, args=(PORT, "/v1/streams/a/batch", "\n".join(events)), daemon=True).start()
    peaks, has_run = [], []
    def watch():
        while not has_run:
            if call(PORT, "/v1/tables/t0/rows/0", timeout=2)[0] == 200: has_run.append(True)
            time.sleep(0.2)
    threading.Thread(target=watch, daemon=True).start()
    peak = lambda: int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{rig.running['serve'].pid}/status").read_text())[1]) >> 10
    while len(peaks) < 3 and not has_run:
        if until(lambda: has_run or peak() > MEMORY * 1.25, 150 if not peaks else 50) is None: sys.exit(2)
        peaks.append(peak()), rig.kill("serve"), has_run or rig.spawn("serve", "serve", "--dir", rig.dir / "e")
    if max(peaks) <= MEMORY * 1.25: print(f"the batch ran, with a peak of {peaks[0]} MiB"), sys.exit(0)
    print(f"BUG: with memory_mib = {MEMORY}, the node reached {peaks} MiB: when the batch came, and in the replay after each kill; the batch {'ran in the end' if has_run else 'never ran'}"), sys.exit(1)
