"""One node of Apache Kafka beside a site. It needs confluent-kafka, and `scripts/kafka-broker` from the working folder or ROOTBOOK_KAFKA_BROKER."""

import re
from collections import Counter
from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic
from lib import *

SCRIPT = Path(os.environ.get("ROOTBOOK_KAFKA_BROKER", "scripts/kafka-broker")).resolve()
CONTROLLER = PORT + 60
ADDRESS = f"127.0.0.1:{CONTROLLER + 1}"
QUIET = {"bootstrap.servers": ADDRESS, "log_level": 0, "error_cb": lambda _: None}


def event(id, *rows, **more):
    return json.dumps({"id": str(id), "rows": [{"account": a, "asset": b, "change": str(c)} for a, b, c in rows], **more})


def done(futures):
    return [future.result() for future in futures.values()]


class Kafka:
    def __init__(self, site, partitions=1, *settings, config={}):
        self.site, self.settings = site, settings
        self.start()
        self.admin = AdminClient(QUIET)
        done(self.admin.create_topics([NewTopic("trades", partitions, 1, config=config)]))
        time.sleep(2 + partitions / 30)
        self.producer = Producer(QUIET | {"enable.idempotence": True, "linger.ms": 50, "queue.buffering.max.messages": 10**6})

    def start(self):
        log = self.site.home / "kafka/0/log"
        log.unlink(missing_ok=True)
        self.site.servers["broker"] = self.site.spawn("broker", [SCRIPT, self.site.home / "kafka", CONTROLLER, 0, *self.settings])
        need(wait(lambda: log.exists() and "Kafka Server started" in log.read_text(), 180), "Kafka did not start")

    def send(self, partition, *values, **more):
        for value in values:
            self.producer.produce("trades", value, partition=partition, **more)
        need(self.producer.flush(60) == 0, "Kafka took no events")

    def configure(self, config):
        entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in config.items()]
        done(self.admin.incremental_alter_configs([ConfigResource("topic", "trades", incremental_configs=entries)]))
        time.sleep(1)

    def expire(self, partition, first_kept):
        done(self.admin.delete_records([TopicPartition("trades", partition, first_kept)]))


def connect(site, *flags, name="connector", program=BIN, address=ADDRESS):
    site.servers[name] = site.spawn(name, [program, "kafka", "-c", site.x, "--brokers", address, "--topic", "trades", *flags])
    return site.servers[name]


def roots(site, name="connector"):
    return site.log(name).count("saved: ")


def more_roots(site, count=3, name="connector", seconds=60):
    wanted = roots(site, name) + count
    need(wait(lambda: roots(site, name) >= wanted, seconds), f"no roots: {site.log(name)[-600:]}")


def balance(site, account, asset="BTC"):
    return float(need(wait(lambda: ask("prove", "-c", site.c, account, asset), 30), "no proof")["balance"] or 0)
