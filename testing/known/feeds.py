"""What the scripts about `rootbook kafka` share."""

from decimal import Decimal
from lib import *
from broker import Broker, event

KAFKA_PORT = PORT + 60


def connect(site, broker, *flags, name="kafka", address=None):
    site.servers[name] = site.spawn(name, [BIN, "kafka", "-c", site.x, "--brokers", address or broker.address, "--topic", broker.topic, *flags])
    return site.servers[name]


def newest(site):
    return ask("status", "-c", site.c).get("batch") or 0


def balance(site, account, asset="BTC"):
    """As proved at the newest root."""
    receipt = need(wait(lambda: ask("prove", "-c", site.c, account, asset), 20), "no proof")
    return Decimal(receipt["balance"] or 0)


def tail(site, name="kafka", count=3):
    return " | ".join([line for line in site.log(name).splitlines() if not line.startswith("saved")][-count:])
