"""Times an embedded ledger's answers and timers while it holds millions of other timers.

python3 examples/cards/measure.py target/release/cards --pending 10000000 --burst 1000000
"""

import argparse
import http.client
import itertools
import json
import subprocess
import tempfile
import threading
import time
import uuid
from datetime import datetime
from pathlib import Path

CARDS = 100_000
HOLD = str(uuid.UUID(int=0))
Samples = list[tuple[float, float]]


def write_tables(folder: Path, pending: int, burst: int, lead_s: int) -> float:
    """Returns when the burst is due. Its events find no card, so they count as rejections."""
    cards = "".join(f"{card},100,0,[]\n" for card in range(CARDS))
    (folder / "cards.csv").write_text(f"id,available,held,recent\n{cards}")
    event = f'""hold"":""{HOLD}"",""action"":""expire""'
    with (folder / "card_events_timers.csv").open("w") as file:
        file.write("name,format,due_ms,event\n")
        tomorrow_ms, burst_ms = int(time.time() + 86_400) * 1000, 0
        for number in range(pending + burst):
            if number == pending:
                burst_ms = int(time.time() + lead_s) * 1000
            due_ms = burst_ms or tomorrow_ms + number * 50
            file.write(f'{number},1,{due_ms},"{{""card"":{CARDS + number},{event}}}"\n')
    return burst_ms / 1000 or time.time() + lead_s


def call(port: int, path: str, body: str | None = None) -> str:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST" if body else "GET", path, body)
    answer = connection.getresponse()
    text = answer.read().decode()
    if answer.status != 200:
        raise ConnectionError(text)
    return text


def authorise(port: int, card: int, seconds: int) -> float:
    """Returns when the hold expires."""
    event = {"card": card, "hold": HOLD, "action": "authorise", "merchant": "inn", "amount": "1"}
    body = json.dumps({**event, "seconds": seconds})
    result = json.loads(call(port, "/v1/streams/card_events/events", body))
    return datetime.fromisoformat(result["at"]).timestamp() + seconds


def fired(port: int) -> int:
    lines = call(port, "/metrics").splitlines()
    return sum(int(line.split()[-1]) for line in lines if '"unknown_card"' in line)


def measure(port: int, burst: int, burst_at: float) -> None:
    cards, is_over = itertools.count(), threading.Event()
    answers: Samples = []
    delays: Samples = []

    def post() -> None:
        while not is_over.wait(0.005):
            sent = time.time()
            authorise(port, next(cards), 86_400)
            answers.append((sent, time.time() - sent))

    def expire() -> None:
        while not is_over.is_set():
            card = next(cards)
            due = authorise(port, card, 1)
            time.sleep(max(0, due - time.time()))
            while '"held":"1.00"' in call(port, f"/v1/tables/cards/rows/{card}"):
                pass
            delays.append((due, time.time() - due))

    threads = [threading.Thread(target=work) for work in [post] + [expire] * 8]
    for thread in threads:
        thread.start()
        time.sleep(0.11)
    time.sleep(max(0, burst_at - time.time()))
    while fired(port) < burst:
        time.sleep(0.1)
    print(f"{fired(port)} timers fired within {time.time() - burst_at:.1f} s")
    is_over.set()
    for thread in threads:
        thread.join()
    for name, samples in [("answers", answers), ("timers' delays", delays)]:
        for phase in ["before", "during"]:
            spans = sorted(it * 1000 for at, it in samples if (at < burst_at) == (phase == "before"))
            shown = [f"{spans[int((len(spans) - 1) * it)]:.0f}" for it in (0.5, 0.99, 1) if spans]
            print(f"{len(spans)} {name} {phase} the burst, p50 / p99 / most: {' / '.join(shown)} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--pending", type=int, default=0, help="timers that are due from tomorrow")
    parser.add_argument("--burst", type=int, default=0, help="timers that fall due at once")
    parser.add_argument("--lead", type=int, default=60, help="seconds until they do")
    parser.add_argument("--port", type=int, default=8080)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as tables, tempfile.TemporaryDirectory() as root:
        burst_at = write_tables(Path(tables), options.pending, options.burst, options.lead)
        folders = ["--dir", f"{root}/ledger", "--from", tables]
        listen = ["--listen", f"127.0.0.1:{options.port}"]
        with subprocess.Popen([options.binary, "serve", *folders, *listen]) as server:
            try:
                while server.poll() is None:
                    try:
                        call(options.port, "/readyz")
                        break
                    except OSError:
                        time.sleep(0.1)
                ready_at = time.time()
                authorise(options.port, CARDS - 1, 0)
                while '"held":"1.00"' in call(options.port, f"/v1/tables/cards/rows/{CARDS - 1}"):
                    pass
                print(f"the first timer fired {time.time() - ready_at:.1f} s after the start")
                measure(options.port, options.burst, burst_at)
            finally:
                server.kill()


if __name__ == "__main__":
    main()
