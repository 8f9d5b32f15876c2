#!/usr/bin/env python3
"""Times the exchange's commands on a small cluster of its own, and prints a Markdown table."""

import argparse
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable
from hashlib import sha256
from pathlib import Path

ASSETS = ["BTC", "ETH", "USDT", "SOL", "XRP"]
ROOTBOOK = os.environ.get("ROOTBOOK", str(Path(__file__).parents[2] / "target/release/rootbook"))


def write(path: str, column: str, rows: Iterable[tuple[int, int]]) -> None:
    with open(path, "w") as file:
        file.write(f"account,asset,{column}\n")
        file.writelines(f"{n // len(ASSETS)},{ASSETS[n % len(ASSETS)]},{to}\n" for n, to in rows)


def timed(case: str, line: str, code: int = 0, runs: int = 3) -> None:
    """Prints the run with the median wall time."""
    results = []
    for _ in range(runs):
        began, quiet = time.monotonic(), subprocess.DEVNULL
        child = subprocess.Popen([ROOTBOOK, *line.split()], stdout=quiet, stderr=quiet)
        _, status, usage = os.wait4(child.pid, 0)
        assert os.waitstatus_to_exitcode(status) == code, line
        results.append((time.monotonic() - began, usage.ru_utime + usage.ru_stime, usage.ru_maxrss))
    wall, cpu, kib = sorted(results)[runs // 2]
    print(f"| {case} | {cpu * 1e3:,.0f} | {wall * 1e3:,.0f} | {kib / 1024:,.0f} |", flush=True)


def spool(id: int, contents: bytes) -> None:
    Path(f"spool/{id}.csv").write_bytes(contents)
    Path(f"spool/{id}.csv.sha256").write_text(sha256(contents).hexdigest())


def time_issuing(entries: int) -> None:
    accounts = f"{entries // len(ASSETS):,} accounts"
    timed("`link`, 1 account", "link -c c 7 BTC")
    timed(f"`key`, {accounts}", "key -c c --accounts books.csv")
    timed(f"`link`, {accounts}", "link -c c --accounts books.csv --format jsonl")


def time_spool(entries: int, batches: int) -> None:
    write("one.csv", "change", [(0, 1)])
    write("large.csv", "change", ((random.randrange(entries), 1) for _ in range(50_000)))
    timed("`spool add`, 1 row", "spool add added one.csv --id 1")
    timed("`spool add`, 50,000 rows", "spool add added large.csv --id 2")
    os.mkdir("spool")
    ids = iter(range(1, 1 << 32))
    for file, count, rows in [("one.csv", 1000, "1 row"), ("large.csv", batches, "50,000 rows")]:
        for _ in range(count):
            spool(next(ids), Path(file).read_bytes())
        timed(f"`spool drain`, {count:,} batches of {rows}", "spool drain -c c spool", runs=1)

    command = [ROOTBOOK, "spool", "follow", "-c", "c", "spool"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        assert follower.stdout
        waits = []
        for _ in range(21):
            time.sleep(0.1 + random.random() / 100)
            spool(next(ids), Path("one.csv").read_bytes())
            began = time.monotonic()
            follower.stdout.readline()
            waits.append(time.monotonic() - began)
        follower.terminate()
        follower.communicate()
    print(f"| `spool follow`, 1 row, spooled to saved | | {statistics.median(waits) * 1e3:.0f} | |")


def time_reconcile(entries: int) -> None:
    case, line = f"`reconcile`, {entries:,} entries", "reconcile -c c --scratch ."
    timed(f"{case}, agreeing", f"{line} books.csv --id 0")
    write("other.csv", "balance", ((n, 1000 + (n == entries // 2)) for n in range(entries)))
    timed(f"{case}, 1 wrong", f"{line} other.csv --id 0", code=1)
    write("other.csv", "balance", ((n, 1000) for n in range(entries - 1)))
    timed(f"{case}, the last one left out", f"{line} other.csv --id 0", code=1)
    write("other.csv", "balance", ((n, 999) for n in range(entries)))
    timed(f"{case}, all wrong", f"{line} other.csv --id 0", code=1, runs=1)
    timed(f"{case}, against the newest batch", f"{line} books.csv", code=1, runs=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=5_000_000)
    parser.add_argument("--batches", type=int, default=40, help="of 50,000 rows")
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write("books.csv", "balance", ((n, 1000) for n in range(options.entries)))
        init = "init c --genesis books.csv --provers 1 --relays 1 --auditors 0"
        init += f" --base-port {options.base_port}" if options.base_port else ""
        subprocess.run([ROOTBOOK, *init.split()], check=True, stdout=subprocess.DEVNULL)
        print("| Case | CPU ms | Wall ms | Peak MiB |\n|---|--:|--:|--:|")
        time_issuing(options.entries)
        with subprocess.Popen([ROOTBOOK, "up", "c"], stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout and up.stdout.readline().startswith(b"ready")
                time_spool(options.entries, options.batches)
                time_reconcile(options.entries)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
