"""Draws docs/images/engine-*.svg from results.jsonl, the output of `run`. Needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
RUNS = [json.loads(line) for line in (HERE / "results.jsonl").open()]
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "engine"})


def draw(
    file: str, x_label: str, points: list[tuple[int, str, str]], limit_ms: int, limit_label: str
) -> None:
    """Each point is a place on the x axis, its label and the name of a run.

    A line joins the newest runs, and earlier ones are hollow.
    """
    figure, axes = plt.subplots(figsize=(7, 3.6), layout="constrained")
    places, labels, names = zip(*points)
    for percentile in ("p99", "p50"):
        field = f"root_{percentile}_ms"
        times = [[run[field] for run in RUNS if run["name"] == name] for name in names]
        (line,) = axes.plot(places, [each[-1] for each in times], marker="o", label=percentile)
        for place, each in zip(places, times):
            earlier = each[:-1]
            axes.plot([place] * len(earlier), earlier, "o", color=line.get_color(), mfc="none")
    axes.plot([], [], "o", color="grey", mfc="none", label="earlier run")
    axes.axhline(limit_ms, color="grey", linestyle="--", label=limit_label)
    axes.set(xscale="log", xlabel=x_label, ylabel="ms to root, 50,000 changes", ylim=(0, None))
    axes.set_xticks(places, labels)
    axes.minorticks_off()
    axes.legend()
    figure.savefig(HERE / "../../docs/images" / file, metadata={"Date": None})


sizes = [(millions, f"{millions}M", f"size-{millions}m") for millions in (1, 10, 30, 100, 300)]
draw("engine-size.svg", "entries", sizes, 12, "target")
memories = [
    (4, "4 GiB, auditor", "capped-4g-auditor"),
    (8, "8 GiB", "capped-8g"),
    (24, "24 GiB", "capped-24g"),
    (64, "no limit", "cadence-300m"),
]
draw("engine-memory.svg", "memory cap, at 300M entries", memories, 500, "cadence")
