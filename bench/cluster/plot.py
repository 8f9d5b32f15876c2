"""Draws docs/images/latency.svg from seconds.json, columns of two timelines. Needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
SECONDS = json.loads((HERE / "seconds.json").read_text())
PANELS = [("worst_root_ms", "worst root, ms", 50), ("proof_p99_ms", "proof p99, ms", 5)]
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "latency"})

figure, panels = plt.subplots(1, 2, figsize=(8, 3), layout="constrained")
for axes, (column, label, target_ms) in zip(panels, PANELS):
    axes.plot(range(1, len(SECONDS[column]) + 1), SECONDS[column])
    axes.axhline(target_ms, color="grey", linestyle="--", label="target")
    axes.set(xlabel="second of load", ylabel=label, ylim=(0, None))
    axes.legend()
figure.savefig(HERE / "../../docs/images/latency.svg", metadata={"Date": None})
