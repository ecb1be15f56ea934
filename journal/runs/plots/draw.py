#!/usr/bin/env python3
"""Draws a folder's plots from its figures.json: this one, or one that is named, such as ../plots-0.2. Needs matplotlib."""

import json
import sys
from pathlib import Path
from statistics import median

import matplotlib

matplotlib.use("svg")
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ledgerline"})
from matplotlib import pyplot, ticker

folder = Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parent
for name, plot in json.loads((folder / "figures.json").read_text()).items():
    figure, axes = pyplot.subplots(figsize=(7.5, 3.6), layout="constrained")
    for label, line in plot["lines"].items():
        if runs := line.get("runs"):
            spread = [[median(it) - min(it) for it in runs], [max(it) - median(it) for it in runs]]
            axes.errorbar(line["x"], list(map(median, runs)), spread, fmt=line["format"], label=label, capsize=3, elinewidth=0.8)
            continue
        x = line.get("x", range(len(line["y"])))
        axes.plot(x, line["y"], label=label, marker="o" if "x" in line else None)
    for label, x in plot.get("marks", {}).items():
        axes.axvline(x, color="grey", linestyle=":")
        axes.annotate(f" {label}", (x, 0.03), xycoords=("data", "axes fraction"), fontsize=8, rotation=90)
    if "limit" in plot:
        axes.axhline(plot["limit"], color="grey", linestyle="--", linewidth=1)
    if plot.get("log"):
        axes.set_yscale("log")
        axes.yaxis.set_major_formatter(ticker.ScalarFormatter())
    else:
        axes.set_ylim(bottom=0)
    axes.set(xlabel=plot["x"], ylabel=plot["y"])
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(fontsize=8, frameon=False)
    figure.savefig(folder / f"{name}.svg", metadata={"Date": None})
