"""A backup's store gets slow and then fails. The follower keeps its pin, so the ledger deletes no checkpoint any more.

`Copier::add` in crates/backup/src/follow/checkpoints.rs holds the pin while an upload waits without a limit.
In the control the store fails at once.
"""

import contextlib
import re
import socket
import threading
import time

from backups import Region
from rig import IS_CONTROL, PORT, Rig, call, eventually, verdict

S3, RELAY = PORT + 92, PORT + 93
is_slow, is_down = threading.Event(), threading.Event()


def pump(source, sink):
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 20)) and not is_down.is_set():
            if is_slow.is_set() and re.match(rb"(GET|PUT|HEAD|POST|DELETE) /", data):
                time.sleep(6)
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", S3))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


with Rig() as rig:
    rig.spawn("s3", "local", "s3", "--dir", rig.dir / "s3", "--host", "127.0.0.1", "--port", S3)
    eventually(lambda: call(S3, "/ledgerline?list-type=2")[0] == 200, "the S3 server answers")
    threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", RELAY))], daemon=True).start()
    region = Region(rig, "ledger")
    region.backup = rig.dir / "backup.toml"
    region.backup.write_text(
        f'[checkpoints]\nurl = "s3://ledgerline/backup"\nendpoint = "http://127.0.0.1:{RELAY}"\nregion = "local"\nanonymous = true\n'
    )
    region.create(*rig.wallets(10**6, 0))
    region.follow()

    def run_on(seconds):
        for _ in range(seconds):
            region.pay()
            time.sleep(1)

    run_on(8)
    if not IS_CONTROL:
        is_slow.set()
        run_on(40)
    is_down.set()
    run_on(80)
    kept = len(list(region.dir.glob("store/manifests/*.json")))
    verdict(kept > 6, f"80 s after the backup's store failed, the ledger's store holds {kept} checkpoints, and needs 3")
