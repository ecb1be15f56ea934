"""Two shards have memory_mib = 512, and disks that write $MB_PER_S MB/s (0 for no limit; a small
library, which needs cc, slows the nodes' writes to files). One legal batch only reads: each event reads 100 of 1,100 rows of 64 KB.
As the container that docs/limits.md asks for would, this kills a node at a quarter more than its memory."""
from rig import *
import re, sys, threading
MEMORY, EVENTS, RATE = 512, int(os.environ.get("EVENTS", 400)), int(os.environ.get("MB_PER_S", 60))
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
    static ssize_t (*real)(int, const void *, size_t);
    struct stat file;
    if (!real) real = dlsym(RTLD_NEXT, "write");
    if (count >= 65536 && !fstat(fd, &file) && S_ISREG(file.st_mode)) usleep(count / RATE);
    return real(fd, bytes, count);
}"""
event = lambda table, kind, first, count: json.dumps({"ops": [[table, kind, first, 1, count, 1100, 0, 64000]]})
post = lambda events, timeout=60: call(PORT, "/v1/streams/a/batch", "\n".join(events), timeout=timeout)[0]
with Rig() as rig:
    rig.write(logs=(0,), shards=(0, 1), tuning=f"memory_mib = {MEMORY}\n[order_log]\nlanes = 1"), cli("init", "--config", rig.config), rig.start("log0")
    if RATE:
        if subprocess.run(["cc", "-shared", "-fPIC", f"-DRATE={RATE}", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True).returncode: sys.exit(2)
        os.environ["LD_PRELOAD"] = str(rig.dir / "slow.so")
    nodes = ("node0", "node1")
    rig.start(*nodes)
    if until(lambda: call(PORT, "/readyz")[0] == 200, 30) is None: sys.exit(2)
    if any(post([event(1, 3, first, 100)]) != 200 for first in range(0, 1100, 100)): sys.exit(2)
    for _ in range(8): post([event(0, 0, 0, 1)] * 4000)
    call(PORT, "/v1/checkpoints", b"", timeout=60)
    peak = lambda: max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{rig.running[it].pid}/status").read_text())[1]) >> 10 for it in nodes)
    print("before the batch:", peak(), "MiB")
    threading.Thread(target=post, args=([event(1, 0, 100 * n % 1100, 100) for n in range(EVENTS)],), daemon=True).start()
    peaks, has_run = [], []
    def watch():
        while not has_run: time.sleep(0.5), call(PORT, "/v1/tables/t1/rows/0", timeout=2)[0] == 200 and has_run.append(True)
    threading.Thread(target=watch, daemon=True).start()
    while len(peaks) < 3 and not has_run:
        if until(lambda: has_run or peak() > MEMORY * 1.25, 120) is None: sys.exit(2)
        peaks.append(peak())
        kept = [int(it) >> 20 for n in (0, 1) for it in re.findall(r"^ledgerline_mesh_kept_bytes (\d+)", call(PORT + n, "/metrics")[1], re.M)]
        print("MiB of payloads that wait in memory:", kept), rig.kill(*nodes), has_run or rig.start(*nodes)
    if max(peaks) <= MEMORY * 1.25: print(f"the batch ran, with a peak of {peaks[0]} MiB"), sys.exit(0)
    print(f"BUG: with memory_mib = {MEMORY}, a node reached {peaks} MiB: when the batch came, and in the replay after each kill; the batch {'ran in the end' if has_run else 'never ran'}"), sys.exit(1)
