"""The topic is compacted for a while, and the connector has read every event before the cleaner takes one. The policy is set back, as its start demands,
and it goes on without a word. That event is then sent again. In the control the connector is not restarted."""

from apache import *


def trial():
    with Site(ledgers=1) as site:
        kafka = Kafka(site)
        site.up()
        connect(site)
        first = event("first", ("alice", "BTC", 100), memo="cleaned")
        kafka.send(0, event("zero", ("bob", "BTC", 1)), key="bob")
        kafka.send(0, first, key="alice")
        kafka.send(0, event("second", ("alice", "BTC", 1)), key="alice")
        need(wait(lambda: balance(site, "alice") == 1101, 60), "the events were not saved")
        kafka.configure({"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"})
        kafka.send(0, event("third", ("max", "BTC", 1)), key="max")
        folder = site.home / "kafka/0/data/trades-0"
        need(wait(lambda: subprocess.run(["grep", "-qr", "--include=*.log", "cleaned", folder]).returncode == 1, 60), "the cleaner did not run")
        kafka.configure({"cleanup.policy": "delete"})
        more_roots(site)
        if not CONTROL:
            site.kill("connector", how=signal.SIGTERM)
            connect(site)
            more_roots(site)
        kafka.send(0, first, event("last", ("lee", "BTC", 1)))
        need(wait(lambda: balance(site, "lee") == 1, 60), "the last event was not saved")
        if (got := balance(site, "alice")) != 1101:
            return f"alice has {got:.0f} and not 1101: a repeat 3 offsets behind its first copy was applied, though exchange/kafka-ids-0 had its id"


judge(trial)
