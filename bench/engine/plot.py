"""Draws docs/images/engine.svg from results.jsonl. Needs matplotlib."""

import json
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
RUNS = [json.loads(line) for line in (HERE / "results.jsonl").open()]
GROUPS = [
    ("64 GiB, Zen 3", "tree-64g", "Zen 3"),
    ("32 GiB, Zen 3", "tree-32g", "Zen 3"),
    ("32 GiB, Zen 5", "tree-32g", "Zen 5 A"),
]
BARS = [
    ("0.3.0", True, "root_p50_ms"),
    ("in place", False, "root_p50_ms"),
    ("the hashes alone", False, "floor_ms"),
]
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "engine"})

figure, axes = plt.subplots(figsize=(7, 3.6), layout="constrained")
for offset, (label, is_released, field) in enumerate(BARS, -1):
    runs = [run for run in RUNS if (run["engine"] == "0.3.0") == is_released]
    times = [
        [run[field] for run in runs if (run["name"], run["machine"]) == (name, machine)]
        for _, name, machine in GROUPS
    ]
    places = [group + offset / 4 for group in range(len(GROUPS))]
    axes.bar(places, [median(each) for each in times], width=0.23, label=label)
    for place, each in zip(places, times):
        axes.plot([place] * len(each), each, "k.")
axes.set_xticks(range(len(GROUPS)), [label for label, _, _ in GROUPS])
axes.set(ylabel="ms to root, p50 of each run", title="50,000 changes at 300 million entries")
figure.legend(loc="outside lower center", ncols=len(BARS))
figure.savefig(HERE / "../../docs/images/engine.svg", metadata={"Date": None})
