"""Three events of one large group hang on different tracks, and `status` names them together. poison.md says to reject
them in any order, but the replay holds the first and never comes to the last."""
from rig import *
import re
with Rig() as rig:
    rig.config = rig.dir / "e/ledgerline.toml"
    (rig.dir / "e").mkdir()
    rig.config.write_text(f'[checkpoints]\nurl = "checkpoints"\n[tuning]\nmemory_mib = 2048\ncores = 8\nevents_per_executor = 20\n'
                          f'[[nodes]]\nname = "embedded"\nshard = 0\ndir = "."\nhttp = "127.0.0.1:{PORT}"\n')
    if rig.serve() is None: exit(2)
    events = [{"ids": [1, 10], "by": 1}] + [{"ids": [10 + i], "reads": [1], "by": 1, "apply": "hang" * (i in (1, 101, 198))} for i in range(1, 200)]
    call(PORT, "/v1/streams/adds/batch", "\n".join(map(json.dumps, events)), timeout=1)
    until(lambda: "poison reject" in rig.status(), 30), time.sleep(2)
    named = sorted(set(re.findall(r"poison reject (\d+:\d+)", rig.status())), key=lambda it: int(it.split(":")[1]))
    if not named: exit(2)
    if len(named) < 2: print("the race was missed, as only one event was named"), exit(0)
    code, text = cli("poison", "reject", named[-1], "--config", rig.config, "--time-limit", 10, "--wait", 20)
    print(f"BUG: of {named}, the last is refused: {text.splitlines()[-1]}" if code else f"{named[-1]} was rejected first")
    exit(1 if code else 0)
