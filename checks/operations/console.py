"""Drives the console in headless Chromium, on a secured local cluster of two shards of two replicas.

    console.py LEDGERLINE CLUSTER_DIR WALLETS [SCREENSHOT.png]
"""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from browser import browser, element, expect, expect_no_errors, text
from selenium.webdriver.support.ui import Select

RATE = 5000

binary, folder, wallets = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
screenshot = sys.argv[4] if len(sys.argv) > 4 else None
nodes = [it for it in json.loads((folder / "cluster.json").read_text())["processes"] if it["role"] == "node"]
origin = "https://" + nodes[0]["http"].split("://")[-1]


def submit(selector, typed):
    element(selector).clear()
    element(selector).send_keys(typed + "\n")


def number(selector):
    digits = text(selector).split(" ")[0].replace(",", "")
    return float(digits) if digits[:1].isdigit() else 0


def has_line(plot):
    """Axes and grids are grey, so a bright pixel belongs to a line."""
    return browser.execute_script(
        """const canvas = document.querySelector(arguments[0] + " canvas");
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        return data.some((blue, at) => at % 4 == 2 && blue > 230 && data[at + 1] == 255);""", plot)


def signing_in():
    browser.get(origin)
    expect("it asks for a token", lambda: element("#login").is_displayed())
    submit("#token", "not-the-right-token")
    expect("a wrong token is refused", lambda: "refused" in text("#login") and not text("#nodes"))
    submit("#token", (folder / "secrets/metrics.token").read_text().strip())
    expect("a token with too few rights is asked for again", lambda: "needs the role `read`" in text("#login"))
    browser.get_log("browser")
    submit("#token", (folder / "secrets/read.token").read_text().strip())
    expect("every node is shown as ready", lambda: text("#verdict") == "Healthy · 4 of 4 ready")


def traffic():
    expect("the rate counts each event once", lambda: 0.8 * RATE < number("#rate") < 1.2 * RATE)
    expect("the latency is shown", lambda: number("#latency") > 0 and "order log" in text("#stages"))
    expect("the time is split by triple and broker", lambda: text("#brokers").count(" / ") >= 6)
    expect("both plots have lines", lambda: has_line("#rate-plot") and has_line("#latency-plot"))
    expect("a checkpoint is shown", lambda: text("#checkpoint-note") not in ["at epoch 0", "at epoch –"])
    expect("a merchant is among the hot keys", lambda: "merchants" in text("#hot-keys"))
    browser.execute_script("document.querySelector('#hot-keys button').click()")
    expect("a hot key's row can be read", lambda: "currency" in text("#row"))
    expect_no_errors()
    if screenshot:
        clock = browser.execute_script("return Date.now()")
        expect("the plots fill up", lambda: browser.execute_script("return Date.now()") > clock + 40_000)
        element("body").screenshot(screenshot)


def looking_up():
    Select(element("#table")).select_by_visible_text("fx_positions")
    submit("#key", "GBP")
    expect("a typed key is read", lambda: text("#row").split()[:2] == ["currency", "GBP"])
    Select(element("#table")).select_by_visible_text("wallets")
    submit("#key", "<b>bold</b>")
    expect("markup stays text", lambda: "no row `<b>bold</b>`" in text("#row-note"))
    submit("#key", "5%2C5%25 of 100%")
    expect("a key is typed as in a URL", lambda: "no row `5,5% of 100%`" in text("#row-note"))


def failures():
    first, second = [node for node in nodes if node["shard"] == 1]
    os.kill(first["pid"], signal.SIGKILL)
    expect("a dead replica is shown", lambda: "Degraded" in text("#verdict") and "unreachable" in text("#nodes"))
    os.kill(second["pid"], signal.SIGKILL)
    expect("a dead shard comes with its cure", lambda: f"start {first['name']} or {second['name']}" in text("#findings"))
    expect("the others are shown as stalled", lambda: "stalled" in text("#nodes") and "Not serving" in text("#verdict"))
    expect("no total leaves the dead shard out", lambda: text("#rate") == text("#lag") == "–")
    os.kill(nodes[0]["pid"], signal.SIGKILL)
    expect("the loss of its own node is shown", lambda: "does not answer" in text("#verdict"))


bench = [binary, "bench", "--config", folder / "ledgerline.toml", "--wallets", wallets, "--rate", str(RATE),
         "--seconds", "600", "--max-wait", "600", "--patience", "600"]
bench_log = (folder / "bench.log").open("w")
with browser, subprocess.Popen(bench, stdout=subprocess.DEVNULL, stderr=bench_log) as load:
    try:
        for step in [signing_in, traffic, looking_up, failures]:
            step()
    except Exception:
        print(text("body"), browser.get_log("browser"), (folder / "bench.log").read_text(), sep="\n", file=sys.stderr)
        raise
    finally:
        load.kill()
