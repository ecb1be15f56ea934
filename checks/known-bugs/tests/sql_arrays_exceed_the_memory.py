"""Small SQL events that prepend to a text in a loop take the process more than 25% over `memory_mib`.

An event keeps every value that it has made, and nothing counts those, so events on several threads add up. The control's texts are short.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import IS_CONTROL, PORT, Rig, fetch_json, need, verdict

MEMORY_MIB = 512
APPLICATION = """
CREATE PROCEDURE gather(_items bigint[], OUT _count integer) LANGUAGE plpgsql AS $$
DECLARE gathered text := ''; item bigint;
BEGIN
    FOREACH item IN ARRAY _items LOOP gathered := item || ', and then comes ' || gathered; END LOOP;
    _count := length(gathered);
END $$;
CALL ledgerline.stream('gather');
"""

with Rig() as rig:
    (file := rig.dir / "lists.sql").write_text(APPLICATION)
    process = rig.serve(file, memory_mib=MEMORY_MIB)
    event = json.dumps({"items": list(range(40 if IS_CONTROL else 4900))})
    with ThreadPoolExecutor(8) as clients:
        for result in clients.map(lambda _: fetch_json(PORT, "/v1/streams/gather/events", event), range(32)):
            need(result["status"] == "applied", result)
    peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]) >> 10
    verdict(peak_mib > 1.25 * MEMORY_MIB, f"the process took {peak_mib} MiB, with memory_mib = {MEMORY_MIB}")
