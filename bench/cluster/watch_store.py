"""Watches ledger nodes under load: how far `stored` trails, and what their keepers use.

    watch_store.py SECONDS PID:MONITOR_PORT...
"""

import os
import re
import sys
import time
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path

POLL_S = 0.02


def metric(text: str, name: str) -> float:
    """The largest, over its labels."""
    values = re.findall(rf"^rootbook_{name}(?:{{.*}})? (\S+)", text, re.MULTILINE)
    return max(map(float, values))


@dataclass
class Node:
    process: Path
    port: int
    newest: int | None = None
    published_at: dict[int, float] = field(default_factory=dict)
    trails: list[float] = field(default_factory=list)
    most_kib: int = 0
    most_behind_s: float = 0

    def look(self) -> None:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.port}/metrics") as answer:
            text = answer.read().decode()
        now = time.monotonic()
        stored = int(metric(text, "stored_batch"))
        batch = int(metric(text, "batch"))
        if self.newest not in (None, batch):
            self.published_at[batch] = now
        self.newest = batch
        for done in [it for it in self.published_at if it <= stored]:
            self.trails.append(now - self.published_at.pop(done))
        self.most_behind_s = max(self.most_behind_s, metric(text, "keeper_behind_seconds"))
        status = (self.process / "status").read_text()
        self.most_kib = max(self.most_kib, int(re.findall(r"RssAnon:\s+(\d+)", status)[0]))

    def keeper_cpu_s(self) -> float:
        ticks = 0
        for thread in (self.process / "task").iterdir():
            name, _, fields = (thread / "stat").read_text().rpartition(")")
            if re.search(r"\((keeper|packing-\d+|overdue-\d+)$", name):
                ticks += sum(map(int, fields.split()[11:13]))
        return ticks / os.sysconf("SC_CLK_TCK")


def main() -> None:
    end = time.monotonic() + float(sys.argv[1])
    pairs = (argument.split(":") for argument in sys.argv[2:])
    nodes = [Node(Path("/proc", pid), int(port)) for pid, port in pairs]
    cpu_before = [node.keeper_cpu_s() for node in nodes]
    while time.monotonic() < end:
        for node in nodes:
            node.look()
        time.sleep(POLL_S)
    for node, before in zip(nodes, cpu_before, strict=True):
        trails = sorted(node.trails) or [0]
        print(
            f"{len(node.trails)} trail {trails[len(trails) // 2] * 1000:.0f}/{trails[-1] * 1000:.0f}"
            f" unstored {len(node.published_at)} keeper {node.keeper_cpu_s() - before:.1f} s"
            f" behind {node.most_behind_s:.1f} s peak {node.most_kib >> 10} MiB"
        )


if __name__ == "__main__":
    main()
