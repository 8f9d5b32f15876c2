#!/usr/bin/env python3
"""What limits cost a root, and how long their commands take. ROOTBOOK names the command."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from pathlib import Path

ROOTBOOK = os.environ.get("ROOTBOOK", str(Path(__file__).parents[2] / "target/release/rootbook"))
PORT = os.environ.get("PORT", "21000")
SECONDS = os.environ.get("SECONDS_EACH", "6")
ROUNDS = int(os.environ.get("ROUNDS", "1"))
HEADER = "asset,most_in,most_out,most_owed,balanced\n"
AMPLE = ",1e20,1e20,3e20,no\n".replace("e20", "0" * 20)


def run(line: str, code: int = 0) -> tuple[str, float]:
    began = time.monotonic()
    ran = subprocess.run([ROOTBOOK, *line.split()], capture_output=True, text=True, check=False)
    assert ran.returncode == code, ran
    return ran.stdout, 1000 * (time.monotonic() - began)


@contextmanager
def cluster(flags: str) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as folder, chdir(folder):
        run(f"bench init c --provers 1 --relays 1 --auditors 1 --base-port {PORT} {flags}")
        with subprocess.Popen([ROOTBOOK, "up", "c"], stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout and up.stdout.readline().startswith(b"ready")
                yield
            finally:
                up.terminate()


def set_limits(rows: str) -> float:
    Path("limits.csv").write_text(HEADER + rows)
    return run("limits -c c --set limits.csv")[1]


def roots(flags: str, limits: str) -> str:
    """At 50,000 streamed changes in 200 assets, five times a second."""
    with cluster(flags):
        set_limits(limits)
        load = f"--streamed --interval-ms 200 --seconds {SECONDS} --proof-rate 100"
        report = json.loads(run(f"bench cluster -c c {load} --json")[0])
        assert report["wrong"] == 0
        return f"{report['published_p50_ms']:.2f}/{report['published_p99_ms']:.1f}"


def commands() -> None:
    with cluster(""):
        for count in (1, 10_000):
            rows = "".join(f"A{number},1,,,no\n" for number in range(count))
            print(f"limits --set, {count} assets: {set_limits(rows):.0f} ms")
        for id, count in ((1, 2), (3, 100_000)):
            rows = "".join(f"user-{number},A0,1\n" for number in range(count))
            Path("batch.csv").write_text("account,asset,change\n" + rows)
            set_limits("")
            plain = run(f"submit -c c batch.csv --id {id}")[1]
            set_limits("A0,1,,,no\n")
            rejected = run(f"submit -c c batch.csv --id {id + 1}", 1)[1]
            approving = run(f"approve -c c batch.csv --id {id + 1}")[1]
            approved = run(f"submit -c c batch.csv --id {id + 1}")[1]
            print(f"{count} rows: no limits {plain:.0f}, rejected {rejected:.0f}, ", end="")
            print(f"approve {approving:.0f}, approved {approved:.0f} ms")


if __name__ == "__main__":
    for name, flags in (("whole", ""), ("split", "--ledger-ranges 2")) * ROUNDS:
        print(f"{name}, p50/p99: none {roots(flags, '')}, limits {roots(flags, '*' + AMPLE)}")
    commands()
