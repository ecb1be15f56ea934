"""Free ports that stay reserved while their process is down, by the same locks as `Ports` in tools/local."""

import fcntl
import os
import random
import socket
from pathlib import Path

# These lie below the ports that the kernel hands to outgoing connections.
BLOCKS = range(22_000, 32_000, 8)


def is_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def free_ports():
    """Yields ports that no other check or test takes until this process ends."""
    locks = Path(f"/tmp/ledgerline-ports-{os.getuid()}")
    locks.mkdir(exist_ok=True)
    for first in random.SystemRandom().sample(BLOCKS, len(BLOCKS)):
        lock = os.open(locks / str(first), os.O_CREAT | os.O_WRONLY, 0o644)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(lock)
        else:
            yield from filter(is_free, range(first, first + BLOCKS.step))
    raise RuntimeError("there are no more free ports")
