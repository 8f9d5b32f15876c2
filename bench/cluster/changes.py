#!/usr/bin/env python3
"""What each routine job does to roots, with every node's folder out of the operator's reach.

A batch closes every half second while members, auditors, the signing key and all certificates change and
nodes are killed. It prints each job's time and slowest root. ROOTBOOK names the command.

If a root is late it exits 1, and keeps the logs. Beside each such root it says how long a sleep and a sync
of its own took meanwhile, which tells a starved machine from a fault.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import chdir
from datetime import UTC, datetime, timedelta
from itertools import count, cycle, pairwise
from pathlib import Path
from typing import Any

ROOTBOOK = os.environ.get("ROOTBOOK", str(Path(__file__).parents[2] / "target/release/rootbook"))
PORT = int(os.environ.get("PORT", "21000"))
ROWS = int(os.environ.get("ROWS", "5000"))
INTERVAL = 0.5
DISTINCT_BATCHES = 16
PROBE_PAUSE = 0.02

nodes: dict[str, subprocess.Popen[bytes]] = {}
spare_ports = count(PORT + 100, 2)


def run(line: str) -> Any:
    words = [ROOTBOOK, *line.split(), "--json"]
    ran = subprocess.run(words, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran
    return json.loads(ran.stdout)


def start(*names: str) -> None:
    for name in names:
        with Path(f"{name}.log").open("ab") as log:
            nodes[name] = subprocess.Popen([ROOTBOOK, "node", f"machines/{name}"], stderr=log)
    deadline = time.monotonic() + 60
    while any(it["state"] != "ready" for it in run("status -c c")["nodes"] if it["name"] in names):
        assert time.monotonic() < deadline, f"{names} did not get ready"
        time.sleep(0.2)


def kill(name: str) -> None:
    node = nodes.pop(name)
    node.kill()
    node.wait()


def leader() -> str:
    return str(next(it["name"] for it in run("status -c c")["nodes"] if it["leader"]))


def join(name: str, token: str) -> None:
    run(f"join machines/{name} --token {token}")
    start(name)


def add(kind: str) -> None:
    invited = run(f"{kind} add -c c --at 127.0.0.1:{next(spare_ports)} --invite")
    join(invited["name"], invited["token"])


def enrol() -> None:
    key = run("auditor keygen machines/firm --name firm")["key"]
    join("firm", run(f"auditor enrol -c c --name firm --key {key} --require 3 --invite")["token"])


def remove(line: str, name: str) -> None:
    run(f"{line} {name} -c c")
    kill(name)


def move(name: str) -> None:
    token = run(f"move -c c {name} --to 127.0.0.1:{next(spare_ports)}")["token"]
    kill(name)
    Path("machines", name).rename(f"old-{name}")
    join(name, token)


def without(name: str, job: Callable[[], object]) -> None:
    kill(name)
    job()
    start(name)


def change_authority() -> None:
    run("certificates add -c c --authority")
    run("certificates renew -c c")


JOBS: dict[str, Callable[[], object]] = {
    "nothing": lambda: time.sleep(5),
    "add a relay, with the leader killed": lambda: without(leader(), lambda: add("relay")),
    "add a proof server": lambda: add("prover"),
    "enrol an auditor, with a relay killed": lambda: without("relay-1", enrol),
    "revoke an auditor": lambda: remove("auditor revoke --name", "auditor-2"),
    "add a ledger node": lambda: add("ledger"),
    "remove the leader": lambda: remove("ledger remove", leader()),
    "move the leader": lambda: move(leader()),
    "change the signing key": lambda: run("signing-key change -c c"),
    "renew the servers' certificates": lambda: run("certificates renew -c c"),
    "change the authority and every certificate": change_authority,
}


def random_rows() -> str:
    users = (f"user-{int(random.paretovariate(0.2)) % 10**6}" for _ in range(ROWS - 1))
    return "\n".join(json.dumps({"account": it, "asset": "BTC", "change": "1"}) for it in ("kim", *users))


class Load:
    """Each batch also pays `kim` 1, so her balance is its number."""

    def __init__(self) -> None:
        # Made beforehand, or at 50,000 rows this script would itself make every root late.
        self.rows = [random_rows() for _ in range(DISTINCT_BATCHES)]
        words = [ROOTBOOK, "stream", "-c", "c", "--after", "0", "--json"]
        self.stream = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.closed: list[float] = []
        self.saved: list[float] = []
        self.is_done = threading.Event()
        self.threads = [threading.Thread(target=it, daemon=True) for it in (self.write, self.read)]
        for thread in self.threads:
            thread.start()

    def write(self) -> None:
        assert self.stream.stdin
        began = time.monotonic()
        for batch, rows in enumerate(cycle(self.rows), 1):
            print(json.dumps({"open": batch}), rows, sep="\n", file=self.stream.stdin, flush=True)
            due = began + batch * INTERVAL
            time.sleep(max(0, due - time.monotonic()))
            self.closed.append(due)
            print(json.dumps({"close": batch, "rows": ROWS}), file=self.stream.stdin, flush=True)
            if self.is_done.is_set():
                return self.stream.stdin.close()

    def read(self) -> None:
        assert self.stream.stdout
        for line in self.stream.stdout:
            assert json.loads(line)["outcome"] == "saved", line
            self.saved.append(time.monotonic())

    def finish(self) -> None:
        self.is_done.set()
        for thread in self.threads:
            thread.join()
        assert self.stream.wait() == 0 and len(self.saved) == len(self.closed)


class Probe:
    """Times `step` over and over, beside the cluster."""

    def __init__(self, step: Callable[[], object]) -> None:
        self.spans: list[tuple[float, float]] = []
        threading.Thread(target=self.repeat, args=[step], daemon=True).start()

    def repeat(self, step: Callable[[], object]) -> None:
        while True:
            began = time.monotonic()
            step()
            time.sleep(PROBE_PAUSE)
            self.spans.append((began, time.monotonic()))

    def worst_ms(self, first: float, last: float) -> float:
        times = (ended - began - PROBE_PAUSE for began, ended in self.spans if began < last and ended > first)
        return 1000 * max(times, default=last - first)


def measure() -> bool:
    """Whether every root was on time."""
    Path("books.csv").write_text("account,asset,balance\nlee,BTC,1\n")
    run(f"init c --genesis books.csv --provers 1 --relays 2 --auditors 3 --base-port {PORT}")
    names = [file.parent.name for file in Path("c").glob("*/node.toml")]
    Path("machines").mkdir()
    for name in names:
        Path("c", name).rename(Path("machines", name))
    start(*names)
    file = os.open("probe", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    sleeps, syncs = Probe(lambda: None), Probe(lambda: os.write(file, b"."))
    load = Load()
    spans = {}
    for title, job in JOBS.items():
        began = time.monotonic()
        job()
        seconds = time.monotonic() - began
        time.sleep(3 * INTERVAL)
        receipt = run("prove -c c kim BTC")
        assert receipt["balance"] == str(receipt["batch"]) and not receipt["stale"], receipt
        spans[title] = began, time.monotonic(), seconds
    load.finish()
    roots = list(zip(load.closed, load.saved))
    late = [(at, saved) for at, saved in roots if saved - at > INTERVAL]
    for title, (began, ended, seconds) in spans.items():
        waits = [saved - at for at, saved in roots if began <= at < ended]
        print(f"{title}: {seconds:.1f} s, slowest of {len(waits)} roots {1000 * max(waits):.0f} ms")
        for at, saved in (it for it in late if began <= it[0] < ended):
            closed = datetime.now(UTC) - timedelta(seconds=time.monotonic() - at)
            print(
                f"  closed at {closed:%T.%f}, and took {1000 * (saved - at):.0f} ms. The worst sleep was"
                f" {sleeps.worst_ms(at, saved):.0f} ms over, and sync took {syncs.worst_ms(at, saved):.0f}"
            )
    # A slow root may only have queued behind others.
    gap = max(later - earlier for earlier, later in pairwise(load.saved))
    print(f"{len(late)} of {len(roots)} roots late, and at most {gap:.1f} s between two")
    return not late


if __name__ == "__main__":
    folder, is_on_time = tempfile.mkdtemp(), False
    with chdir(folder):
        try:
            is_on_time = measure()
        finally:
            for name in list(nodes):
                kill(name)
            if is_on_time:
                shutil.rmtree(folder)
            else:
                print(f"the logs are in {folder}")
    sys.exit(not is_on_time)
