#!/usr/bin/env python3
"""Runs scripts/benchmark.sh without a backup and with one, and then restores a cluster from that backup.

The backup's S3 server runs on this machine, behind a relay that delays each byte and each new connection. The relay
has no congestion window. The restore reaches the server directly, as one in the backup's region would.
Any other option goes to benchmark.sh, such as --native, --rate 600000 or --search.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BENCHMARK = ROOT / "scripts/benchmark.sh"
LEDGERLINE = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release/ledgerline"
DAY_SECONDS = 86_400
Command = list[str | Path]


def relay(listener: socket.socket, port: int, round_trip: float) -> None:
    async def one_way(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        under_way: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def read() -> None:
            with contextlib.suppress(OSError):
                while piece := await source.read(1 << 20):
                    under_way.put_nowait((time.monotonic() + round_trip / 2, piece))
            under_way.put_nowait((0, b""))

        reading = asyncio.create_task(read())
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while (due := await under_way.get())[1]:
                await asyncio.sleep(due[0] - time.monotonic())
                sink.write(due[1])
                await sink.drain()
        reading.cancel()

    async def connect(from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        await asyncio.sleep(round_trip)
        from_server, to_server = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
        await asyncio.gather(one_way(from_client, to_server), one_way(from_server, to_client))

    async def serve() -> None:
        await (await asyncio.start_server(connect, sock=listener, limit=1 << 20)).serve_forever()

    asyncio.run(serve())


@contextlib.contextmanager
def running(command: Command, log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("w") as out, subprocess.Popen(command, stdout=out, stderr=out) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_a_moment(process: subprocess.Popen[bytes], log: Path) -> None:
    if process.poll() is not None:
        sys.exit(f"{log.name}:\n{log.read_text()}")
    time.sleep(0.05)


@contextlib.contextmanager
def backup_store(work: Path, store_dir: str | None, round_trip: float) -> Iterator[None]:
    """Describes it in near.toml and far.toml."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        listener, port = socket.create_server(("127.0.0.1", 0)), free.getsockname()[1]
    for name, at in ("near", port), ("far", listener.getsockname()[1]):
        (work / f"{name}.toml").write_text(
            f"[checkpoints]\nurl = 's3://ledgerline/backup'\nendpoint = 'http://127.0.0.1:{at}'\n"
            "region = 'us-east-1'\nanonymous = true\n"
        )
    multiprocessing.Process(target=relay, args=(listener, port, round_trip), daemon=True).start()
    server: Command = [LEDGERLINE, "local", "s3", "--host", "127.0.0.1", "--port", str(port), "--dir"]
    with tempfile.TemporaryDirectory(dir=store_dir or work) as folder, running([*server, Path(folder).resolve() / "s3"], work / "s3.log") as process:
        while True:
            wait_a_moment(process, work / "s3.log")
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                break
        yield


def figures(name: str, process: subprocess.Popen[bytes], log: Path) -> dict[str, float]:
    if process.wait():
        sys.exit(log.read_text())
    lines = re.findall(r"^(?:ledger|run|search|verify passed)\b.*", log.read_text(), re.MULTILINE)
    print(*(f"{name}: {line}" for line in dict.fromkeys(lines)), sep="\n", flush=True)
    return {key: float(value) for key, value in re.findall(r"(\w+)=([\d.]+)", " ".join(lines))}


def follow(work: Path, benchmark: subprocess.Popen[bytes], log: Path) -> str:
    """Keeps a backup from the start of the warm-up to the end of the load, and returns a line of figures."""
    while not (listings := list(work.glob("*/ledger/cluster.json"))):
        wait_a_moment(benchmark, log)
    ledger, own_log = listings[0].parent, work / "follower.log"
    command: Command = [LEDGERLINE, "backup", "follow", "--no-lease", "--config", ledger / "ledgerline.toml", "--to", work / "far.toml"]
    with running(command, own_log) as follower:
        while not (ledger.parent / "verify.log").exists():
            wait_a_moment(benchmark, log)
            wait_a_moment(follower, own_log)
        ticks = sum(map(int, Path(f"/proc/{follower.pid}/stat").read_text().rsplit(")")[1].split()[11:13]))
        peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{follower.pid}/status").read_text())[0])
    text = own_log.read_text()
    print(text, end="", flush=True)
    seconds, (p50, p99, most) = int(re.findall(r"In (\d+) s it wrote", text)[0]), re.findall(r"(\d+) ms at ", text)
    line = f"backup lag_p50_ms={p50} lag_p99_ms={p99} lag_most_ms={most} gaps={text.count('may lack some moments')}"
    line += f" follower_cores={ticks / os.sysconf('SC_CLK_TCK') / seconds:.2f} follower_peak_mib={peak_kib >> 10}"
    line += f"\nday, from {seconds} s that include the first full copy:"
    for name, (size, count) in zip(("log", "checkpoints", "other"), re.findall(r"(\d+) bytes in (\d+) requests", text), strict=True):
        line += f" {name}_gb={int(size) * DAY_SECONDS / seconds / 1e9:.1f} {name}_writes={int(count) * DAY_SECONDS // seconds}"
    return line


def restore(work: Path, layout: dict[str, float]) -> float:
    """How long it takes until a new cluster, on native topics, is ready."""
    up: Command = [LEDGERLINE, "local", "up", "--dir", work / "restored", "--brokers", "0", "--from-backup", work / "near.toml"]
    up += ["--accept-missing-events"]
    up += [f"--{name}={layout.get(name, 1):.0f}" for name in ("shards", "replicas")]
    try:
        began = time.monotonic()
        subprocess.run(up, check=True)
        return time.monotonic() - began
    finally:
        subprocess.run([LEDGERLINE, "local", "down", "--dir", work / "restored"], stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--round-trip-ms", type=int, default=80, help="to the backup's store [80]")
    parser.add_argument("--dir", help="works in a new folder under this one, and deletes that afterwards")
    parser.add_argument("--store-dir", help="keeps the backup under this folder, such as one on another disk")
    parser.add_argument("--no-baseline", action="store_true", help="leaves out the run without a backup")
    parser.add_argument("--no-build", action="store_true", help="uses the binary that is already built")
    options, others = parser.parse_known_args()
    if not options.no_build:
        subprocess.run([BENCHMARK, "--build-only"], check=True)
    with tempfile.TemporaryDirectory(prefix="ledgerline-backup.", dir=options.dir) as folder:
        work, without = Path(folder).resolve(), {}
        command: Command = [BENCHMARK, "--no-build", "--dir", work, *others]
        log = work / "benchmark.log"
        if not options.no_baseline:
            with running(command, log) as benchmark:
                without = figures("without", benchmark, log)
        with backup_store(work, options.store_dir, options.round_trip_ms / 1000), running(command, log) as benchmark:
            line = follow(work, benchmark, log)
            followed = figures("with", benchmark, log)
            seconds = restore(work, followed)
            subprocess.run([LEDGERLINE, "backup", "verify", "--files-only", "--from", work / "near.toml"], check=True)
    print(line)
    for name in sorted(without.keys() & followed.keys() & {"highest_held", "results_per_s", "p50_ms", "p99_ms", "node_cpu_us"}):
        print(f"cost {name}: {without[name]:g} without, {followed[name]:g} with, {followed[name] / without[name] - 1:+.1%}")
    print(f"restore wallets={followed['wallets']:.0f} serves_after_s={seconds:.1f}")


if __name__ == "__main__":
    main()
