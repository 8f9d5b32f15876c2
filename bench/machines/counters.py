"""One machine's counters, and those of the program that it runs.

counters.py record HOME MONITOR     appends a line to HOME/log/samples each second
counters.py show SAMPLES S AGO      sums up S seconds that ended AGO seconds ago
"""

import json
import re
import shutil
import sys
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

Sample = dict[str, float]

GAUGES = ("batch", "leader", "stored_batch", "tree_cycle_changes", "tree_waiting_bytes")
# Each has a figure for each chore, as in `keeper_behind_seconds.small_blocks`.
BY_CHORE = ("keeper_behind_seconds", "keeper_read_window", "keeper_parts_total")
# Each is shown as its growth in a second.
RATES = ("cores", "stolen", "major_faults", "read_mb", "written_mb", "in_mb", "out_mb")
LEVELS = ("heap_mib", "mapped_mib", "available_mib", "free_disk_mb", *GAUGES)
TICKS = 100


def of_machine(home: Path) -> Sample:
    sample: Sample = {"stolen": int(Path("/proc/stat").read_text().split()[8]) / TICKS}
    sample["free_disk_mb"] = shutil.disk_usage(home).free // 10**6
    sample["available_mib"] = kibibytes(Path("/proc/meminfo"))["MemAvailable"] // 1024
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel and the link beneath it count the same bytes.
    sample["in_mb"] = max(int(link[1]) for link in links) / 1e6
    sample["out_mb"] = max(int(link[9]) for link in links) / 1e6
    return sample


def kibibytes(path: Path) -> dict[str, int]:
    return {name: int(size) for name, size in re.findall(r"(\w+):\s+(\d+) kB", path.read_text())}


def of_program(pid: int) -> Sample:
    folder = Path(f"/proc/{pid}")
    stat = (folder / "stat").read_text().split()
    memory = kibibytes(folder / "status")
    traffic = dict(line.split(": ") for line in (folder / "io").read_text().splitlines())
    return {
        "pid": pid,
        "cores": (int(stat[13]) + int(stat[14])) / TICKS,
        "major_faults": int(stat[11]),
        "heap_mib": memory["RssAnon"] // 1024,
        "mapped_mib": memory["RssFile"] // 1024,
        "read_mb": int(traffic["read_bytes"]) / 1e6,
        "written_mb": int(traffic["write_bytes"]) / 1e6,
    }


def of_node(monitor: str) -> Sample:
    with urllib.request.urlopen(f"http://{monitor}/metrics", timeout=0.5) as answer:
        lines = re.findall(r"^rootbook_(\w+)(?:\{(.*)\})? (\S+)", answer.read().decode(), re.MULTILINE)
    sample = {name: float(value) for name, _, value in lines if name in GAUGES}
    for name, labels, value in lines:
        if name in BY_CHORE:
            sample[name + "." + labels.split('"')[1]] = float(value)
    return sample


def record(home: Path, monitor: str) -> None:
    with (home / "log/samples").open("a", buffering=1) as samples:
        while True:
            # Batches close on the half second.
            time.sleep(1 - (time.time() - 0.45) % 1)
            sample = {"time": time.time(), **of_machine(home)}
            # The program may be down, or starting.
            with suppress(OSError, KeyError, ValueError):
                sample |= of_program(int((home / "program.pid").read_text()))
                sample |= of_node(monitor) if monitor else {}
            print(json.dumps(sample), file=samples)


def show(path: Path, seconds: int, ago: int) -> None:
    samples: list[Sample] = [json.loads(line) for line in path.read_text().splitlines()]
    last = samples[-1 - ago]
    span = [sample for sample in samples[-1 - ago - seconds : len(samples) - ago] if sample.get("pid") == last.get("pid")]
    growth: Sample = defaultdict(float, {name: last[name] - span[0][name] for name in last if name in span[0]})
    rates = [f"{name}={growth[name] / max(growth['time'], 1):.3g}" for name in RATES]
    chores = sorted(name for name in last if name.startswith(BY_CHORE))
    levels = [f"{name}={last[name]:.0f}" for name in (*LEVELS, *chores) if last.get(name)]
    print(*rates, *levels)


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record(Path(sys.argv[2]), sys.argv[3])
    else:
        show(Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]))
