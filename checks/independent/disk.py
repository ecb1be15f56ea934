"""A real ext4 file system in a file, which can lose power, fail or fill up. It needs root and loop devices.

    with Disk(folder / "a.img", folder / "a", "4G") as disk:
        ...                        # start processes whose data is under disk.path
        power_cut([disk], pids)    # they die, and what they had not synced is gone
"""

import ctypes
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
CLONE_NEWNS, MNT_DETACH, SYNC_FILE_RANGE_WRITE_AND_WAIT = 0x20000, 2, 7
PAGE_BYTES = 4096


class Disk:
    options = "loop"

    def __init__(self, image, path, size):
        self.image, self.path, self.size = Path(image), Path(path), size

    def __enter__(self):
        self.path.mkdir(parents=True, exist_ok=True)
        subprocess.run(["truncate", "-s", self.size, self.image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", self.image], check=True)
        self.mount()
        (self.path / "lost+found").rmdir()
        return self

    def __exit__(self, *_):
        self.unmount()
        self.image.unlink()

    def mount(self):
        subprocess.run(["mount", "-o", self.options, self.image, self.path], check=True)

    def unmount(self, meanwhile=lambda: None):
        """A process that was killed may take a while to close its files."""
        deadline = time.monotonic() + 120
        while self.is_mounted() and subprocess.run(["umount", self.path], capture_output=True).returncode:
            if time.monotonic() > deadline:
                raise RuntimeError(f"a process still uses {self.path}")
            meanwhile()
            time.sleep(0.05)

    def is_mounted(self):
        """`ismount` says no if the disk has failed so that its root cannot be looked at."""
        return os.path.ismount(self.path) or str(self.path) in (path for _, path, _ in mounts())

    def remount(self, meanwhile=lambda: None):
        self.unmount(meanwhile)
        self.mount()

    def sync(self):
        subprocess.run(["sync", "-f", self.path], check=True)

    def fail(self):
        """From now on every write and fsync gets EIO, and nothing more reaches the disk."""
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(folder)


class LazyDisk(Disk):
    """It does not write a file out before a rename, nor commit its journal by the clock, either of which hides a missing fsync."""

    options = "loop,discard,noauto_da_alloc,commit=600"

    def commit(self):
        """Makes names and lengths durable, but no data."""
        with open(self.path / ".commit", "w") as file:
            file.write(str(time.time()))
            file.flush()
            os.fsync(file.fileno())

    def tear(self, random):
        """Writes out some pages of the newest files, as the kernel may have done before a cut."""
        for path in (Path(folder, name) for folder, _, names in os.walk(self.path) for name in names):
            with suppress(OSError), open(path, "rb") as file:
                stat = os.fstat(file.fileno())
                if time.time() - stat.st_mtime > 60 or random.random() > 0.7:
                    continue
                pages = -(-stat.st_size // PAGE_BYTES)
                tail = max(0, pages - random.choice((1, 2, 3, 8, 64, 10**6)))
                start, end = (0, tail) if random.random() < 0.6 else (tail, random.randint(tail, pages))
                if end > start:
                    offset, length = ctypes.c_long(start * PAGE_BYTES), ctypes.c_long((end - start) * PAGE_BYTES)
                    LIBC.sync_file_range(file.fileno(), offset, length, SYNC_FILE_RANGE_WRITE_AND_WAIT)
        self.commit()


def send(pids, how):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, how)


def power_cut(disks, pids):
    """The processes are stopped first, so that none of them sees an error."""
    send(pids, signal.SIGSTOP)
    for disk in disks:
        disk.fail()
    send(pids, signal.SIGKILL)
    for disk in disks:
        disk.remount()


def mounts():
    """The device, the path and the options of each."""
    lines = (line.split() for line in Path("/proc/self/mounts").read_text().splitlines())
    return [(device, path, options) for device, path, _, options, *_ in lines]


def keep_mounts_private(*needed):
    """From now on only this process and its children see its mounts, which go when the last of them ends.

    Call it before any thread starts. This process also lets go of its copies of other checks' disks, since a disk that
    is still mounted anywhere cannot be mounted anew. It keeps those that hold the `needed` paths, or its own files.
    """
    if LIBC.unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "a mount namespace needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True, capture_output=True)
    needed = [Path(path).resolve() for path in (*needed, __file__, sys.prefix, Path.home(), tempfile.gettempdir())]
    for device, path, options in mounts():
        if device.startswith("/dev/loop") and options.startswith("rw") and not any(it.is_relative_to(path) for it in needed):
            LIBC.umount2(path.encode(), MNT_DETACH)


def why_unavailable(*needed):
    """Makes this process's mounts private and tries a disk. Returns what this machine lacks for that, if anything."""
    if missing := [tool for tool in ("mkfs.ext4", "mount", "cc") if not shutil.which(tool)]:
        return f"{missing[0]} is not installed"
    try:
        keep_mounts_private(*needed)
        with tempfile.TemporaryDirectory() as folder, LazyDisk(f"{folder}/image", f"{folder}/disk", "16M") as disk:
            disk.fail()
    except (OSError, subprocess.CalledProcessError) as error:
        return f"they need root and loop devices ({error})"
