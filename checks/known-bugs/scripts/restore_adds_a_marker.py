"""A backup ends at an epoch without changes. The restore gives that a marker, which `backup positions` takes for the original's."""

import json
import re
import sys
from base64 import b64decode

from rig import PORT, Rig, call, cli, transfer, until

FEED = ("--change-feed", "wallets", "--memory-mib", 512)


def require(holds: object, what: str) -> None:
    if holds is None or holds is False:
        print("the set-up failed:", what)
        sys.exit(2)


def post(name: str, event: bytes) -> int:
    status, answer = call(PORT, "/v1/streams/transfers/events", event, timeout=120)
    require(status == 200, name)
    return json.loads(answer)["epoch"]


def markers() -> list[int]:
    status, answer = call(PORT, "/v1/outputs/tallyway.epochs/partitions/0/records?offset=0&format=base64")
    return [json.loads(b64decode(it["value"]))["epoch"] for it in json.loads(answer)["records"]] if status == 200 else []


def serve(rig: Rig, name: str, *words: object) -> None:
    rig.spawn(name, "serve", "--dir", rig.dir / name, "--listen", f"127.0.0.1:{PORT}", "--kafka-listen", f"127.0.0.1:{PORT + 1}", *FEED, *words)
    require(until(lambda: call(PORT, "/readyz")[0] == 200, 120), f"starting {name}")


with Rig() as rig:
    backup = rig.dir / "backup"
    serve(rig, "old", *rig.wallets(10, 0))
    rig.spawn("follower", "backup", "follow", "--config", rig.dir / "old/ledgerline.toml", "--to", backup)
    post("a change", transfer("kept", 1, 2, 1))
    last = post("an event that changes nothing", b"{}")
    require(until(lambda: any(int(it) >= last for it in re.findall(r" to (\d+),", cli("backup", "list", "--from", backup)[1])), 120), "the backup")
    rig.kill("follower")
    lost = post("a later change", transfer("lost", 1, 2, 1))
    require(until(lambda: lost in markers(), 120), "its marker")
    original = markers()
    rig.kill("old")
    require(cli("backup", "fence", "--from", backup, "--accept-data-loss", "--old-ledger-stopped")[0] == 0, "the fence")
    serve(rig, "new", "--from-backup", backup)
    positions = json.loads(cli("backup", "positions", "--config", rig.dir / "new/ledgerline.toml", "--json")[1])
    claimed, kept = positions["next_offsets"]["tallyway.epochs"]["0"], sum(epoch <= positions["epoch"] for epoch in original)
    print(f"{'BUG: ' * (claimed != kept)}the new ledger claims {claimed} of the original's markers, and has {kept}")
    sys.exit(claimed != kept)
