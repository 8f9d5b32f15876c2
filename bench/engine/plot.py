"""Draws docs/images/engine-*.svg from results.jsonl, the output of `run`. Needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
RUNS = {run["name"]: run for run in map(json.loads, (HERE / "results.jsonl").open())}
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "engine"})


def draw(
    file: str, x_label: str, points: list[tuple[int, str, str]], limit_ms: int, limit_label: str
) -> None:
    """Each point is a place on the x axis, its label and the name of a run."""
    figure, axes = plt.subplots(figsize=(7, 3.6), layout="constrained")
    places, labels, names = zip(*points)
    for percentile in ("p99", "p50"):
        times = [RUNS[name][f"root_{percentile}_ms"] for name in names]
        axes.plot(places, times, marker="o", label=percentile)
    axes.axhline(limit_ms, color="grey", linestyle="--", label=limit_label)
    axes.set(xscale="log", xlabel=x_label, ylabel="ms to root, 50,000 changes", ylim=(0, None))
    axes.set_xticks(places, labels)
    axes.minorticks_off()
    axes.legend()
    figure.savefig(HERE / "../../docs/images" / file, metadata={"Date": None})


sizes = [(millions, f"{millions}M", f"size-{millions}m") for millions in (1, 10, 30, 100, 300)]
draw("engine-size.svg", "entries", sizes, 12, "target")
memories = [
    (4, "4 GiB, blind,\nnothing cached", "memory-4g-auditor"),
    (8, "8 GiB,\nnothing cached", "memory-8g"),
    (32, "32 GiB", "memory-32g"),
    (64, "no limit", "size-300m"),
]
draw("engine-memory.svg", "memory setting, at 300M entries", memories, 500, "cadence")
