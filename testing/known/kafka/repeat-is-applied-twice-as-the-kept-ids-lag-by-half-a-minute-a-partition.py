"""Two partitions each have a full window of 250,000 ids. An event is saved, and 15 s later the connector is stopped cleanly. The saved records are deleted,
it starts again, and the event is sent again. In the control the stop comes 80 s after the event."""

from apache import *


def trial():
    with Site(ledgers=1) as site:
        kafka = Kafka(site, 2)
        site.up()
        for partition in 0, 1:
            kafka.send(partition, *(event(f"{partition}-{n}") for n in range(250_000)))
        connect(site)
        kafka.send(1, event("mark", ("max", "BTC", 1)))
        need(wait(lambda: balance(site, "max") == 1, 120), "the backlog was not saved")
        site.kill("connector")
        connect(site)
        more_roots(site)
        deposit = event("deposit", ("alice", "BTC", 100))
        kafka.send(1, deposit)
        need(wait(lambda: balance(site, "alice") == 1100, 30), "the deposit was not saved")
        time.sleep(80 if CONTROL else 15)
        site.kill("connector", how=signal.SIGTERM)
        kafka.expire(1, 250_002)
        connect(site)
        more_roots(site)
        kafka.send(1, deposit, event("last", ("lee", "BTC", 1)))
        need(wait(lambda: balance(site, "lee") == 1, 30), "the last event was not saved")
        if (got := balance(site, "alice")) != 1100:
            return f"alice has {got:.0f} and not 1100: the very next record repeated an event whose id was in no file 15 s after it was saved"


judge(trial)
