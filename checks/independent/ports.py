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


def lock_block(first: int) -> bool:
    """Takes a block of ports until this process ends, unless another has it."""
    locks = Path(f"/tmp/ledgerline-ports-{os.getuid()}")
    locks.mkdir(exist_ok=True)
    lock = os.open(locks / str(first), os.O_CREAT | os.O_WRONLY, 0o644)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(lock)
        return False
    return True


def free_ports():
    """Yields ports that no other check or test takes until this process ends."""
    for first in filter(lock_block, random.SystemRandom().sample(BLOCKS, len(BLOCKS))):
        yield from filter(is_free, range(first, first + BLOCKS.step))
    raise RuntimeError("there are no more free ports")


def free_port_base(count: int) -> int:
    """The first of so many such ports in a row."""
    for first in random.SystemRandom().sample(BLOCKS, len(BLOCKS)):
        ports = range(first, first + count)
        if ports.stop <= BLOCKS.stop and all(map(lock_block, ports[:: BLOCKS.step])) and all(map(is_free, ports)):
            return first
    raise RuntimeError(f"there are no {count} free ports in a row")
