#!/usr/bin/env python3
"""Times `rootbook kafka` on a cluster and an Apache Kafka of its own, and checks the books that it makes.

Events are written by librdkafka, so this needs `pip install confluent-kafka`. ROOTBOOK names the command.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

REPO = Path(__file__).parents[2]
ROOTBOOK = os.environ.get("ROOTBOOK", str(REPO / "target/release/rootbook"))
ROWS = 4

Books = dict[tuple[int, str], int]


def trades(books: Books, accounts: int, count: int, first: int) -> Iterator[tuple[int, bytes]]:
    """A few accounts make most trades, and one trade in ten spends all that its seller has."""
    for number in range(first, first + count):
        seller, buyer = (int(accounts * random.random() ** 3) for _ in range(2))
        has = books[seller, "BTC"]
        size = has if random.random() < 0.1 else has // 100
        price = books[buyer, "USDT"] // 100
        rows = [(seller, "BTC", -size), (buyer, "BTC", size), (buyer, "USDT", -price), (seller, "USDT", price)]
        for account, asset, change in rows:
            books[account, asset] += change
        text = ",".join(f'{{"account":"{a}","asset":"{asset}","change":"{n}"}}' for a, asset, n in rows)
        yield seller, f'{{"id":"trade-{number}","rows":[{text}]}}'.encode()


def write(books: Books) -> None:
    rows = (f"{account},{asset},{balance}\n" for (account, asset), balance in books.items())
    Path("books.csv").write_text("account,asset,balance\n" + "".join(rows))


def root_of(books: Books) -> str:
    write(books)
    line = [ROOTBOOK, "root", "books.csv", "--secret-file", "secret", "--json"]
    return str(json.loads(subprocess.check_output(line))["root"])


class Connector:
    def __init__(self, stack: ExitStack, address: str) -> None:
        line = [ROOTBOOK, "kafka", "-c", "c", "--brokers", address, "--topic", "trades", "--json"]
        self.process = start(stack, line)
        self.saved: list[tuple[float, str]] = []
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        for line in self.process.stdout or []:
            assert "root" in line, line
            self.saved.append((time.monotonic(), json.loads(line)["root"]))

    def time_of(self, root: str | None) -> float:
        """When it saved that root, or with None its first."""
        while not (times := [at for at, saved in self.saved if root in (saved, None)]):
            assert self.process.poll() is None
            time.sleep(0.05)
        return times[0]

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / 100

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024


def start(stack: ExitStack, line: list[str]) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    return process


def main(stack: ExitStack) -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("--accounts", type=int, default=500_000)
    flags.add_argument("--backlog", type=int, default=1_000_000, help="events that wait at the start")
    flags.add_argument("--rate", type=int, default=25_000, help="events a second after that")
    flags.add_argument("--seconds", type=int, default=15)
    flags.add_argument("--partitions", type=int, default=6)
    flags.add_argument("--compression", default="lz4")
    flags.add_argument("--port", type=int, default=21_000)
    given = flags.parse_args()
    os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
    address = f"127.0.0.1:{given.port + 1}"
    start(stack, ["env", "KAFKA_HEAP=1g", str(REPO / "scripts/kafka-broker"), "kafka", str(given.port), "0"])

    books = {(account, asset): 10**9 for account in range(given.accounts) for asset in ("BTC", "USDT")}
    write(books)
    Path("secret").write_text(os.urandom(32).hex())
    init = f"init c --genesis books.csv --secret-file secret --base-port {given.port + 2}"
    init += " --ledgers 1 --provers 0 --relays 0 --auditors 0"
    subprocess.run([ROOTBOOK, *init.split()], check=True, stdout=subprocess.DEVNULL)
    next(iter(start(stack, [ROOTBOOK, "up", "c"]).stdout or []))
    admin = AdminClient({"bootstrap.servers": address})
    admin.create_topics([NewTopic("trades", given.partitions, 1)])["trades"].result()
    settings = {"bootstrap.servers": address, "compression.type": given.compression, "linger.ms": 50}
    producer = Producer(settings | {"queue.buffering.max.messages": 0, "enable.idempotence": True})

    def send(seller: int, event: bytes) -> None:
        producer.produce("trades", event, partition=seller % given.partitions)

    for seller, event in trades(books, given.accounts, given.backlog, 0):
        send(seller, event)
    producer.flush()
    root = root_of(books)
    live = list(trades(books, given.accounts, given.rate * given.seconds, given.backlog))
    last_root = root_of(books)

    began = time.monotonic()
    first = Connector(stack, address)
    seconds = first.time_of(root) - began
    changes = ROWS * given.backlog
    print(f"backlog: {changes:,} changes in {seconds:.1f} s, {changes / seconds:,.0f} a second, ", end="")
    print(f"{first.cpu_seconds() / changes * 1e6:.2f} CPU µs each, {first.peak_mib()} MiB", flush=True)

    standby = Connector(stack, address)
    began = time.monotonic()
    for number, (seller, event) in enumerate(live):
        if number % 100 == 0:
            time.sleep(max(0, began + number / given.rate - time.monotonic()))
        send(seller, event)
    producer.flush()
    ended = time.monotonic()
    late = first.time_of(last_root) - ended
    times = [at for at, _ in first.saved if at > began]
    gaps = sorted(later - earlier for earlier, later in pairwise(times))
    print(f"live: {ROWS * len(live) / (ended - began):,.0f} changes a second, ", end="")
    print(f"roots {gaps[len(gaps) // 2]:.2f} s apart and {gaps[-1]:.2f} at most, the last after {late:.2f} s")

    assert not standby.saved
    first.process.send_signal(signal.SIGKILL)
    killed = time.monotonic()
    print(f"takeover: {standby.time_of(last_root) - killed:.1f} s")


if __name__ == "__main__":
    with ExitStack() as started:
        main(started)
