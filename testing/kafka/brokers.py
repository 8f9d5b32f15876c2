"""Apache Kafka with a controller of its own and up to three brokers, and producers that keep the true books."""

import json
import os
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any

from confluent_kafka import KafkaException, Producer, TopicPartition
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
)

HERE = Path(__file__).resolve().parent
SCRIPT = HERE.parents[1] / "scripts/kafka-broker"
PORT = int(os.environ.get("ROOTBOOK_PORT", "21000"))
TOPIC = "trades"
# librdkafka would report each broker that a fault takes away.
QUIET = {"log_level": 0, "error_cb": lambda _: None}


def until(what: str, holds: Callable[[], object], seconds: float = 90) -> None:
    end = time.monotonic() + seconds
    while not holds():
        assert time.monotonic() < end, f"gave up waiting until {what}"
        time.sleep(0.2)


def done(futures: dict[Any, Any]) -> None:
    for future in futures.values():
        future.result()


def address(node: int) -> str:
    return f"127.0.0.1:{PORT + 1 + node}"


class Brokers:
    def __init__(self, stack: ExitStack, nodes: int = 1, settings: Callable[[int], list[str]] = lambda _: []) -> None:
        self.stack, self.settings, self.ids = stack, settings, range(1, nodes + 1)
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.books: Counter[str] = Counter()
        self.numbers = count()
        self.list = ",".join(map(address, self.ids))
        self.start(0, *self.ids)
        self.admin = AdminClient({"bootstrap.servers": self.list, **QUIET})

    def start(self, *nodes: int) -> None:
        for node in nodes:
            Path(f"kafka/{node}/log").unlink(missing_ok=True)
            own = ["process.roles=controller"] * (node == 0) + self.settings(node)
            own += [
                f"transaction.state.log.replication.factor={len(self.ids)}",
                *os.environ.get("SETTINGS", "").split(),
            ]
            self.running[node] = self.stack.enter_context(
                subprocess.Popen([SCRIPT, "kafka", str(PORT), str(node), *own])
            )
            self.stack.callback(self.running[node].kill)
        logs = [Path(f"kafka/{node}/log") for node in nodes]
        until("Kafka starts", lambda: all(it.exists() and "Kafka Server started" in it.read_text() for it in logs))

    def stop(self, *nodes: int, how: int = signal.SIGTERM) -> None:
        for node in nodes:
            self.running[node].send_signal(how)
        for node in nodes:
            self.running[node].wait()

    def create(self, replicas: list[list[int]], config: dict[str, str] | None = None) -> None:
        done(
            self.admin.create_topics([NewTopic(TOPIC, len(replicas), replica_assignment=replicas, config=config or {})])
        )
        until(
            "there are leaders", lambda: [self.leader(at) for at in range(len(replicas))] == [it[0] for it in replicas]
        )
        time.sleep(1)
        self.plain = self.producer()

    def partition(self, partition: int) -> Any:
        with suppress(KafkaException, KeyError):
            return self.admin.list_topics(timeout=2).topics[TOPIC].partitions[partition]

    def leader(self, partition: int) -> int | None:
        return getattr(self.partition(partition), "leader", None)

    def await_in_sync(self, partition: int, nodes: int) -> None:
        until("the replicas are in sync", lambda: len(getattr(self.partition(partition), "isrs", [])) == nodes)

    def configure(self, config: dict[str, str]) -> None:
        entries = [
            ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET) for name, value in config.items()
        ]
        done(self.admin.incremental_alter_configs([ConfigResource("topic", TOPIC, incremental_configs=entries)]))
        time.sleep(1)

    def expire(self, partition: int, first_kept: int) -> None:
        done(self.admin.delete_records([TopicPartition(TOPIC, partition, first_kept)]))

    def java(self, *words: str) -> None:
        jars = subprocess.check_output(SCRIPT, text=True).strip()
        line = ["java", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", f"{jars}/*", str(HERE / "Admin.java")]
        subprocess.run([*line, self.list, *words], check=True)

    def producer(self, settings: dict[str, Any] | None = None) -> Producer:
        settings = {"bootstrap.servers": self.list, "reconnect.backoff.max.ms": 500, **QUIET, **(settings or {})}
        producer = Producer({"enable.idempotence": settings.get("acks") != 1} | settings)
        if "transactional.id" in settings:
            producer.init_transactions(60)
            producer.begin_transaction()
        return producer

    def event(self, changes: dict[str, int], counts: bool = True, memo: str = "") -> str:
        """One that `counts` is in the true books."""
        if counts:
            self.books.update(changes)
        rows = [{"account": account, "asset": "X", "change": str(change)} for account, change in changes.items()]
        return json.dumps({"id": str(next(self.numbers)), "rows": rows, "memo": memo})

    def send(self, partition: int, *values: str, by: Producer | None = None, **more: Any) -> None:
        producer = self.plain if by is None else by
        errors = []
        for value in values:
            producer.produce(
                TOPIC, value, partition=partition, on_delivery=lambda error, _: errors.append(error), **more
            )
        assert producer.flush(120) == 0 and not any(errors), errors

    @contextmanager
    def trading(self, partitions: int) -> Iterator[None]:
        """Passes a coin along, so that each event overdraws without the one before."""
        has_ended = threading.Event()

        def trade() -> None:
            for number in count():
                changes = {"count": 1, f"holder-{number + 1}": 1} | ({f"holder-{number}": -1} if number else {})
                self.plain.produce(TOPIC, self.event(changes), partition=number // 40 % partitions)
                if has_ended.wait(0.02):
                    return

        trader = threading.Thread(target=trade)
        trader.start()
        try:
            yield
        finally:
            has_ended.set()
            trader.join()
        assert self.plain.flush(120) == 0


def slow_line(stack: ExitStack, port: int, to: int, bytes_per_s: float) -> None:
    """All connections to `port` share one line."""
    server, line = stack.enter_context(socket.create_server(("127.0.0.1", port))), threading.Lock()

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 13):
                with line:
                    time.sleep(len(data) / bytes_per_s)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        with suppress(OSError):
            while True:
                ends = server.accept()[0], socket.create_connection(("127.0.0.1", to))
                for pair in ends, ends[::-1]:
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    stack.callback(server.shutdown, socket.SHUT_RDWR)
    threading.Thread(target=accept, daemon=True).start()
