"""Drops the packets between chosen processes, in a network namespace of this check's own. It needs root and nftables.

Each process runs under a group id of its own, which marks the connections that it opens. Its ports mark those that it accepts.
"""

import ctypes
import subprocess
from functools import cache
from itertools import count

from disk import LIBC

CLONE_NEWNET = 0x40000000
GROUPS = count(50_000)


def nft(command: str) -> None:
    keep_network_private()
    subprocess.run(["nft", command], check=True)


@cache
def keep_network_private() -> None:
    """From now on this process and its children reach only each other. Call it before any thread starts."""
    if LIBC.unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "a network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # A packet that is dropped on its way in gives its sender no error.
    chains = "chain opened { type filter hook output priority 0; }; chain cut { type filter hook input priority 0; };"
    subprocess.run(["nft", f"table ip links {{ {chains} }}"], check=True)


def new_group() -> int:
    group = next(GROUPS)
    nft(f"add rule ip links opened ct state new meta skgid {group} ct mark set {group}")
    return group


def opened_by(processes: list[dict], test: str = "==") -> str:
    return f"ct mark {test} {{ {', '.join(str(process['group']) for process in processes)} }}"


def accepted_by(processes: list[dict], test: str = "==") -> str:
    ports = [process[name].rpartition(":")[2] for process in processes for name in ("http", "mesh", "kafka") if name in process]
    return f"meta l4proto tcp ct original proto-dst {test} {{ {', '.join(ports)} }}"


def separate(some: list[dict], others: list[dict]) -> None:
    for callers, called in ((some, others), (others, some)) if some and others else ():
        nft(f"add rule ip links cut {opened_by(callers)} {accepted_by(called)} counter drop")


def isolate(some: list[dict]) -> None:
    """They reach only each other, and no client reaches them."""
    for inward, outward in (("==", "!="), ("!=", "==")):
        nft(f"add rule ip links cut {opened_by(some, inward)} {accepted_by(some, outward)} counter drop")


def mend() -> int:
    """Returns how many packets were dropped."""
    words = subprocess.run(["nft", "list chain ip links cut"], check=True, capture_output=True, text=True).stdout.split()
    nft("flush chain ip links cut")
    return sum(int(words[at + 1]) for at, word in enumerate(words) if word == "packets")
