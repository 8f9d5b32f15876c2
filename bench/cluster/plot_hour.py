"""Draws docs/images/latency.svg from hour.json. Needs matplotlib.

Each column there has the worst or the median of every ten lines of a `--timeline`.
"""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
HOUR = json.loads((HERE / "hour.json").read_text())
PANELS = [
    ("root_ms", "close to root, ms", 50),
    ("cosigned_ms", "close to cosigned, ms", 500),
    ("proof_p99_ms", "a second's proof p99, ms", 5),
]
POINTS_A_MINUTE = 6
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "latency"})

figure, panels = plt.subplots(3, 1, figsize=(8, 6), sharex=True, layout="constrained")
for axes, (column, label, target_ms) in zip(panels, PANELS):
    for kind in ("worst", "median"):
        values = HOUR[f"{kind}_{column}"]
        minutes = [point / POINTS_A_MINUTE for point in range(len(values))]
        axes.plot(minutes, values, linewidth=1, label=f"{kind} in 10 s")
    axes.axhline(target_ms, color="grey", linestyle="--", label="target for p99")
    axes.set(ylabel=label, ylim=(0, None))
panels[-1].set(xlabel="minute of load")
figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=3)
figure.savefig(HERE / "../../docs/images/latency.svg", metadata={"Date": None})
