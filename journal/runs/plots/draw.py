#!/usr/bin/env python3
"""Draws this folder's plots from figures.json. Needs matplotlib."""

import json
from pathlib import Path

import matplotlib

matplotlib.use("svg")
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ledgerline"})
from matplotlib import pyplot, ticker

folder = Path(__file__).parent
for name, plot in json.loads((folder / "figures.json").read_text()).items():
    figure, axes = pyplot.subplots(figsize=(7.5, 3.6), layout="constrained")
    for label, line in plot["lines"].items():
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
