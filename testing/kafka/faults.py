#!/usr/bin/env python3
"""Plays faults of Apache Kafka against `rootbook kafka`. The books must match, or every start must stop alike.

    faults.py [WORD...]    plays those whose names have a word, or all, which takes about 12 minutes

It needs `pip install confluent-kafka`, openssl, etcd, and 50 ports from ROOTBOOK_PORT. ROOTBOOK names the command,
and SETTINGS may add to the brokers'. The quick cases are in crates/rootbook/tests/commands/kafka too.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack, chdir
from functools import partial
from pathlib import Path

from brokers import PORT, TOPIC, Brokers, address, done, slow_line, until
from confluent_kafka import ElectionType, KafkaException, TopicPartition
from confluent_kafka.admin import (
    AclBinding,
    AclOperation,
    AclPermissionType,
    NewPartitions,
    ResourcePatternType,
    ResourceType,
)
from ledgers import NAMES, Ledgers

SPREAD = [[1, 2, 3], [2, 3, 1], [3, 1, 2]]


def begin(
    stack: ExitStack, replicas: list[list[int]], config: dict[str, str] | None = None, **more: str
) -> tuple[Brokers, Ledgers]:
    kafka = Brokers(stack, max(map(max, replicas)))
    kafka.create(replicas, config)
    ledgers = Ledgers(stack, kafka, **more)
    ledgers.start()
    return kafka, ledgers


def deposits(kafka: Brokers, count: int, counts: bool = True, memo: str = "") -> list[str]:
    return [kafka.event({"kim": 1}, counts, memo) for _ in range(count)]


def quiet(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, SPREAD)
    time.sleep(5)
    ledgers.expect_books(30)
    with kafka.trading(2):
        time.sleep(3)
        ledgers.hand_over()
        time.sleep(3)
    ledgers.expect_books(30)


def leaders(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, SPREAD)
    ledgers.kill("restarted")
    with kafka.trading(3):
        for how in signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP:
            leader = kafka.leader(0)
            assert leader
            kafka.running[leader].send_signal(how)
            if how != signal.SIGTERM:
                # The controller takes 7 to 9 s to replace it.
                time.sleep(3)
                before = ledgers.batches()
                time.sleep(3)
                assert ledgers.batches() == before, "a root passed for current"
            until("another leads", lambda leader=leader: kafka.leader(0) not in (None, -1, leader))  # type: ignore[misc]
            began, before = time.monotonic(), ledgers.batches()
            until("roots go on", lambda before=before: ledgers.batches() > before + 1)  # type: ignore[misc]
            print(f"  {how.name}: two roots within {time.monotonic() - began:.1f} s of seeing the new leader")
            if how == signal.SIGSTOP:
                ledgers.hand_over()
                time.sleep(8)
                kafka.running[leader].send_signal(signal.SIGCONT)
            else:
                kafka.running[leader].wait()
                kafka.start(leader)
            kafka.await_in_sync(0, 3)
        other = (kafka.leader(0) or 0) % 3 + 1
        kafka.java("reassign", str(other))
        until("it is reassigned", lambda: kafka.leader(0) == other)
        time.sleep(2)
    ledgers.expect_books()


def restarts(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, SPREAD)
    with kafka.trading(3):
        kafka.stop(0, how=signal.SIGKILL)
        before = ledgers.batches()
        time.sleep(12)
        assert ledgers.batches() > before + 10, "roots need the controller"
        kafka.stop(1, 2, 3, how=signal.SIGKILL)
        ledgers.hand_over()
        kafka.start(0, 1, 2, 3)
        time.sleep(3)
    ledgers.expect_books()


def unclean(taker: str, stack: ExitStack) -> None:
    """The ledgers have offsets 2 to 4 of the old leader. The `taker` gets offset 4 of the new one."""
    kafka, ledgers = begin(stack, [[1, 2, 3], [1, 2, 3]])
    kafka.send(0, *deposits(kafka, 2))
    kafka.send(1, *deposits(kafka, 2))
    kafka.stop(2, 3)
    kafka.send(0, *deposits(kafka, 3), by=kafka.producer({"acks": 1}))
    ledgers.expect_books()
    ledgers.kill("restarted")
    kafka.stop(1, how=signal.SIGKILL)
    kafka.start(2, 3)
    until("nobody leads", lambda: kafka.leader(0) == -1)
    kafka.admin.elect_leaders(ElectionType.UNCLEAN, [TopicPartition(TOPIC, at) for at in (0, 1)]).result()
    until("another leads", lambda: kafka.leader(0) == 2)
    kafka.start(1)
    producer = kafka.producer({} if taker == "event" else {"transactional.id": "engine"})
    kafka.send(0, *deposits(kafka, 2 if taker == "marker" else 3, taker != "aborted"), by=producer)
    if taker != "event":
        (producer.commit_transaction if taker == "marker" else producer.abort_transaction)()
    kafka.send(0, *deposits(kafka, 2), by=kafka.producer())
    ledgers.hand_over()

    ledgers.go_on(ledgers.expect_stop("partition 0 no longer has the events"))


def transactions(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1], [1]], flags="--hold-for 4s")
    ledgers.kill("restarted")
    producers = [kafka.producer({"transactional.id": f"engine-{number}"}) for number in range(3)]
    for turn in range(4):
        # Each transaction has 3 MB, and so spans fetches.
        for _ in range(3):
            for number, producer in enumerate(producers):
                kafka.send(0, *deposits(kafka, 500, (turn + number) % 2 == 0, "x" * 2000), by=producer)
        for number, producer in enumerate(producers):
            (producer.abort_transaction if (turn + number) % 2 else producer.commit_transaction)()
            producer.begin_transaction()
    crashed = kafka.producer({"transactional.id": "crashed", "transaction.timeout.ms": 20_000})
    kafka.send(0, *deposits(kafka, 1, False), by=crashed)
    kafka.send(0, kafka.event({"lee": 2}))
    kafka.send(1, kafka.event({"lee": -1}))
    until("it tells of the open transaction", lambda: "open transaction" in ledgers.log("running"), 15)
    ledgers.hand_over()
    ledgers.expect_books()


def deleted(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1], [1]], flags="--hold-for 1h")
    kafka.send(0, *deposits(kafka, 2))
    kafka.send(1, kafka.event({"lee": -1}, False), *deposits(kafka, 1))
    ledgers.expect_books()
    ledgers.kill("restarted")
    for name in "running", "standby-first", "standby":
        ledgers.connectors[name].send_signal(signal.SIGSTOP)
    # A fetch that is under way must not get them.
    time.sleep(1)
    kafka.send(0, *deposits(kafka, 2, False), *deposits(kafka, 1))
    kafka.expire(0, 4)
    kafka.expire(1, 1)
    for name in "running", "standby":
        ledgers.connectors[name].send_signal(signal.SIGCONT)
    ledgers.hand_over()
    ledgers.go_on(
        ledgers.expect_stop("partition 0 has lost offsets 2 to 3, whose events are in no batch. So has another")
    )


def expired_first_copy(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1]])
    first, second = deposits(kafka, 2)
    kafka.send(0, first, second)
    ledgers.expect_books()
    kafka.expire(0, 1)
    ledgers.hand_over()
    kafka.send(0, first, kafka.event({"lee": 1}))
    ledgers.expect_books(20)


def compaction(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1]])
    kafka.send(0, *deposits(kafka, 2), key="kim")
    ledgers.expect_books()
    for name in "restarted", "standby-first", "standby":
        ledgers.kill(name)
    ledgers.connectors["running"].send_signal(signal.SIGSTOP)
    kafka.configure({"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"})
    kafka.send(0, *deposits(kafka, 2, False, "gone"), key="kim")
    together = kafka.producer({"linger.ms": 500})
    for key, is_kept in ("lee", True), ("kim", False), ("kim", True):
        together.produce(TOPIC, kafka.event({key: 1}, is_kept, "" if is_kept else "gone"), key, 0)
    together.flush()
    time.sleep(1)
    kafka.send(0, kafka.event({"max": 1}), key="max")
    segments = Path(f"kafka/1/data/{TOPIC}-0")
    until(
        "the cleaner has run",
        lambda: subprocess.run(["grep", "-qr", "--include=*.log", "gone", segments], check=False).returncode == 1,
    )
    ledgers.connect("restarted")
    ledgers.expect_stop("is compacted", ["restarted"])
    kafka.configure({"cleanup.policy": "delete"})
    ledgers.connectors["running"].send_signal(signal.SIGCONT)
    for name in "restarted", "standby":
        ledgers.connect(name)
    ledgers.go_on(ledgers.expect_stop("has lost 3 of the offsets 2 to 5"))


def made_anew(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1]])
    kafka.send(0, *deposits(kafka, 2))
    done(kafka.admin.create_partitions([NewPartitions(TOPIC, 3)]))
    until("there are three", lambda: kafka.leader(2) == 1)
    kafka.send(2, *deposits(kafka, 2), by=kafka.producer())
    ledgers.expect_books()
    ledgers.kill("restarted")
    done(kafka.admin.delete_topics([TOPIC]))
    time.sleep(4)
    kafka.create([[1], [1]])
    kafka.send(0, *deposits(kafka, 5))
    ledgers.hand_over()
    ledgers.go_on(ledgers.expect_stop("made anew"))


def many_partitions(stack: ExitStack) -> None:
    clients, peers = (f"http://127.0.0.1:{PORT + number}" for number in (40, 41))
    line = f"etcd --listen-client-urls {clients} --advertise-client-urls {clients} --listen-peer-urls {peers}"
    line += f" --initial-advertise-peer-urls {peers} --initial-cluster default={peers}"
    stack.callback(stack.enter_context(subprocess.Popen(line.split(), stderr=subprocess.DEVNULL)).kill)
    kafka, ledgers = begin(
        stack, [[1 + at % 3] for at in range(256)], init=f"--anchor etcd://127.0.0.1:{PORT + 40}/{{}}"
    )
    ledgers.kill("restarted")
    for number, value in enumerate(deposits(kafka, 50_000)):
        kafka.plain.produce(TOPIC, value, partition=number % 250)
    with kafka.trading(256):
        time.sleep(4)
        ledgers.hand_over()
    ledgers.expect_books()


def clocks(kind: str, stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1], [1], [1]], {"message.timestamp.type": kind}, init="--max-rows 500")
    ledgers.kill("restarted")
    for _ in range(10):
        for partition, minutes in enumerate([-60, 0, 50]):
            kafka.send(partition, *deposits(kafka, 300), timestamp=int(1000 * (time.time() + 60 * minutes)))
    ledgers.hand_over()
    ledgers.expect_books()


def codecs(stack: ExitStack) -> None:
    kafka, ledgers = begin(
        stack, [[1], [1]], {"max.message.bytes": str(8 << 20)}, init="--max-rows 70", flags="--remember 1"
    )
    for codec in "none", "gzip", "snappy", "lz4", "zstd":
        producer = kafka.producer({"compression.type": codec, "linger.ms": 200, "message.max.bytes": 8 << 20})
        kafka.send(0, *deposits(kafka, 1000), by=producer)
        kafka.send(1, *deposits(kafka, 1, memo=os.urandom(2 << 20).hex()), by=producer)
        ledgers.hand_over()
    ledgers.expect_books()


def slow(bytes_per_s: int, memo: int, events: int, stack: ExitStack) -> None:
    listeners = f"listeners=PLAINTEXT://{address(1)},SLOW://127.0.0.1:{PORT + 10}"
    settings = [listeners, f"advertised.listeners=PLAINTEXT://{address(1)},SLOW://127.0.0.1:{PORT + 11}"]
    settings.append("listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SLOW:PLAINTEXT")
    kafka = Brokers(stack, 1, lambda node: settings * node)
    kafka.create([[1]] * 24)
    slow_line(stack, PORT + 11, PORT + 10, bytes_per_s)
    ledgers = Ledgers(stack, kafka, address=f"127.0.0.1:{PORT + 11}")
    for number, value in enumerate(deposits(kafka, events, memo="x" * memo)):
        kafka.plain.produce(TOPIC, value, partition=number % 24)
    kafka.plain.flush()
    for name in NAMES:
        ledgers.connect(name)
    ledgers.expect_books(180)


def quota(stack: ExitStack) -> None:
    kafka, ledgers = begin(stack, [[1], [1], [1]])
    kafka.java("quota", "500000")
    ledgers.kill("restarted")
    for partition in range(3):
        kafka.send(partition, *deposits(kafka, 2000, memo="x" * 1000))
    ledgers.hand_over()
    ledgers.expect_books(180)


def security(stack: ExitStack) -> None:
    for name in "broker", "client":
        line = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem"
        line += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        subprocess.run(line.split(), check=True, capture_output=True)
    Path("both.pem").write_text(Path("broker.key").read_text() + Path("broker.pem").read_text())
    own, secure = "listener.name.sasl_ssl", f"127.0.0.1:{PORT + 10}"
    everywhere = [
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "super.users=User:ANONYMOUS",
    ]
    settings = [
        f"listeners=PLAINTEXT://{address(1)},SASL_SSL://{secure}",
        "ssl.keystore.type=PEM\nssl.keystore.location=both.pem\nssl.truststore.type=PEM\nssl.truststore.location=client.pem",
        f"{own}.ssl.client.auth=required\n{own}.sasl.enabled.mechanisms=SCRAM-SHA-256\nconnections.max.reauth.ms=3000",
        f"{own}.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;",
    ]
    kafka = Brokers(stack, 1, lambda node: everywhere + settings * node)
    kafka.create([[1], [1]])

    def rule(operation: AclOperation, permission: AclPermissionType) -> None:
        binding = AclBinding(
            ResourceType.TOPIC, TOPIC, ResourcePatternType.LITERAL, "User:ledger", "*", operation, permission
        )
        done(kafka.admin.create_acls([binding]))

    rule(AclOperation.READ, AclPermissionType.ALLOW)
    ledgers = Ledgers(stack, kafka, address=secure)
    variables = {"SECURITY_PROTOCOL": "SASL_SSL", "SASL_MECHANISM": "SCRAM-SHA-256", "SASL_USERNAME": "ledger"}
    variables |= {"SASL_PASSWORD": "made-up", "SSL_CA_LOCATION": "broker.pem"}
    variables |= {"SSL_CERTIFICATE_LOCATION": "client.pem", "SSL_KEY_LOCATION": "client.key"}
    ledgers.variables = {f"KAFKA_{name}": value for name, value in variables.items()}
    ledgers.start()
    with kafka.trading(2):
        time.sleep(12)
        # A session then ends before the connector can renew it.
        ledgers.connectors["running"].send_signal(signal.SIGSTOP)
        time.sleep(5)
        ledgers.connectors["running"].send_signal(signal.SIGCONT)
        kafka.stop(1)
        ledgers.hand_over()
        kafka.start(1)
    ledgers.expect_books()
    assert "cannot tell whether the topic is compacted" in ledgers.log("running")
    rule(AclOperation.DESCRIBE, AclPermissionType.ALLOW)
    rule(AclOperation.READ, AclPermissionType.DENY)
    ledgers.expect_stop("allow it Read")


FAULTS: dict[str, Callable[[ExitStack], None]] = {
    "quiet": quiet,
    "leaders": leaders,
    "restarts": restarts,
    **{f"unclean-{taker}": partial(unclean, taker) for taker in ("event", "marker", "aborted")},
    "transactions": transactions,
    "deleted": deleted,
    "expired-first-copy": expired_first_copy,
    "compaction": compaction,
    "made-anew": made_anew,
    "many-partitions": many_partitions,
    **{f"clocks-{kind}": partial(clocks, kind) for kind in ("CreateTime", "LogAppendTime")},
    "codecs": codecs,
    "slow-line": partial(slow, 3_000_000, 950, 24_000),
    "slow-line-large-record": partial(slow, 300_000, 900_000, 2),
    "quota": quota,
    "security": security,
}


def play(name: str) -> bool:
    began = time.monotonic()
    with tempfile.TemporaryDirectory() as folder, chdir(folder):
        try:
            with ExitStack() as stack:
                FAULTS[name](stack)
        except (AssertionError, KafkaException):
            print(f"FAULT {name}\n{traceback.format_exc(limit=-3)}")
            for log in NAMES:
                lines = Path(f"{log}.log").read_text().splitlines() if Path(f"{log}.log").exists() else []
                print(
                    log,
                    *[line for line in lines if not line.startswith("saved")][-5:],
                    *lines[-1:],
                    sep="\n  ",
                    flush=True,
                )
            return False
    print(f"right {name} ({time.monotonic() - began:.0f} s)", flush=True)
    return True


if __name__ == "__main__":
    chosen = [name for name in FAULTS if any(word in name for word in sys.argv[1:] or [""])]
    sys.exit(sum(not play(name) for name in chosen))
