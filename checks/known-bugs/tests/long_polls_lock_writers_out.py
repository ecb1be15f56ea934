"""1,500 readers long-poll a change feed and hold all 1,024 HTTP places. A post then waits up to 10 s, where 3 are promised.

`read_records` in crates/server/src/http/outputs.rs waits out `wait_ms`, and is not told of the sweep that is to make
room. The control's readers have `wait_ms=1000`.
"""

import asyncio
import resource
import time

from rig import IS_CONTROL, PORT, Rig, bearer, fetch_json, verdict

READERS, WAIT_MS = 1500, 1000 if IS_CONTROL else 10_000
_, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


async def follow(request):
    while True:
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", PORT)
            writer.write(request.encode())
            await reader.read()
            writer.close()
        except OSError:
            await asyncio.sleep(0.1)


async def longest_wait(tokens):
    path = "/v1/outputs/wallets.changes/partitions/0/records"
    end = fetch_json(PORT, f"{path}?offset=0&wait_ms=2000", headers=bearer(tokens["read"]))["next_offset"]
    request = f"GET {path}?offset={end}&wait_ms={WAIT_MS} HTTP/1.1\r\nHost: localhost\r\n"
    request += f"Authorization: Bearer {tokens['read']}\r\nConnection: close\r\n\r\n"
    readers, longest = [asyncio.create_task(follow(request)) for _ in range(READERS)], 0
    await asyncio.sleep(4)
    for _ in range(4):
        began = time.monotonic()
        await asyncio.to_thread(fetch_json, PORT, "/v1/streams/transfers/events", "{}", bearer(tokens["write"]))
        if (longest := max(longest, time.monotonic() - began)) > 5:
            break
        await asyncio.sleep(1)
    for reader in readers:
        reader.cancel()
    return longest


with Rig() as rig:
    waited = asyncio.run(longest_wait(rig.serve_with_tokens(["read", "write"], "--change-feed", "wallets")))
    verdict(waited > 5, f"beside {READERS} readers, a post took {waited:.1f} s")
