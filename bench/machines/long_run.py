"""long_run.py RESULTS LOAD IMAGE: draws a long run's times, memory and disks. Needs matplotlib.

RESULTS has what `machine pack` left, in any folders, and LOAD is the name that the load was given.
"""

import json
import sys
import tarfile
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

Rows = list[dict[str, float]]

SECONDS_A_POINT = 60
TIMES = {
    "published_max_ms": "close to root, ms",
    "cosigned_max_ms": "close to cosigned, ms",
    "proof_p99_ms": "a second's proof p99, ms",
}
ROLES = ("ledger", "prover", "relay", "auditor", "store", "users")


def rows_of(packed: Path, name: str) -> Rows:
    with tarfile.open(packed) as archive:
        lines: Iterable[bytes] = archive.extractfile(f"./{name}") or ()
        return [json.loads(line) for line in lines if line.endswith(b"\n")]


def points(rows: Rows, column: str, summary: Callable[[Sequence[float]], float]) -> list[float]:
    spans = (rows[start : start + SECONDS_A_POINT] for start in range(0, len(rows), SECONDS_A_POINT))
    values = ([row[column] for row in span if row.get(column) is not None] for span in spans)
    return [summary(it) if it else float("nan") for it in values]


def main(results: str, load: str, image: str) -> None:
    machines = {path.name.removesuffix(".tar.xz"): path for path in sorted(Path(results).rglob("*.tar.xz"))}
    timeline = rows_of(machines["exchange"], f"{load}.timeline")
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "run"})
    figure, (*timed, memory, disk) = plt.subplots(len(TIMES) + 2, 1, figsize=(8, 11), sharex=True, layout="constrained")

    for axes, (column, label) in zip(timed, TIMES.items()):
        axes.plot(points(timeline, column, max), label="worst second of the minute")
        axes.plot(points(timeline, column, median), label="median second")
        axes.set(ylabel=label, ylim=(0, None))
    timed[0].legend()

    drawn: dict[str, int] = defaultdict(int)
    for name, packed in machines.items():
        role = name.split("-")[0]
        if role not in ROLES:
            continue
        samples = rows_of(packed, "samples")
        style = {"color": f"C{ROLES.index(role)}", "label": None if drawn[role] else role}
        drawn[role] += 1
        memory.plot([mib / 1024 for mib in points(samples, "heap_mib", max)], **style)
        at_first = samples[0]["free_disk_mb"]
        disk.plot([(at_first - mb) / 1000 for mb in points(samples, "free_disk_mb", min)], **style)
    memory.set(ylabel="heap, GiB", ylim=(0, None))
    disk.set(ylabel="disk taken, GB", xlabel="minute", ylim=(0, None))
    figure.legend(*memory.get_legend_handles_labels(), loc="outside lower center", ncols=len(ROLES))
    figure.savefig(image, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
