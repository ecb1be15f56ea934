"""An event was enqueued under a clock that was 30 days ahead. If `init` loads it under that clock too, it waits for 30 days.

A load brings such events forward only to its own machine's time. In the control, `init` has the right time.
"""

import time

from rig import IS_CONTROL, PORT, Rig, are_ready, call, eventually, need, until, verdict

AHEAD_S = 30 * 86_400
with Rig() as rig:
    (tables := rig.dir / "tables").mkdir()
    row = f'~{0:038x}:0,1,{1000 * int(time.time() + AHEAD_S)},"{{""account"":1}}"'
    (tables / "charges_timers.csv").write_text(f"name,format,due_ms,event\n{row}\n")
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512")
    rig.spawn("init", "init", "--config", rig.config, "--from", tables, clock_s=0 if IS_CONTROL else AHEAD_S)
    need(rig.running["init"].wait() == 0, rig.log("init"))
    rig.start("log0", "node0")
    eventually(lambda: are_ready(0), "the node is ready")
    has_run = until(lambda: call(PORT, "/v1/tables/accounts/rows/1")[0] == 200, 20)
    verdict(not has_run, f"the enqueued event has {'' if has_run else 'not '}run")
