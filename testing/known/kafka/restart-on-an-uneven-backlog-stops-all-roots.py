"""The connector is restarted, and meanwhile 60,000 events have come to one of 24 partitions. In the control they are spread over all.
The broker has no fetch sessions, so that 0.4.0 can be tried too."""

from apache import *

EVENTS, SECONDS = 60_000, int(os.environ.get("PATIENCE", 60))


def trial():
    with Site(ledgers=1) as site:
        kafka = Kafka(site, 24, "max.incremental.fetch.session.cache.slots=0")
        site.up()
        connect(site)
        more_roots(site)
        site.kill("connector", how=signal.SIGTERM)
        for n in range(EVENTS):
            kafka.producer.produce("trades", event(n, ("alice", "BTC", 1)), partition=n // 100 % 24 if CONTROL else 0)
            if n % 100 == 99:
                need(kafka.producer.flush(60) == 0, "Kafka took no events")
        connector, began = connect(site, name="again"), time.monotonic()
        if not wait(lambda: roots(site, "again"), SECONDS):
            need(connector.poll() is None, f"it has ended: {site.log('again')}")
            return f"no root for {SECONDS} s after a restart, with the broker and the ledger up. It printed {site.log('again') or 'nothing'}"
        late = time.monotonic() - began
        need(wait(lambda: balance(site, "alice") == 1000 + EVENTS, 60), "the backlog was not saved")
        print(f"the first root came after {late:.1f} s")
        return late > 20 and f"no root for {late:.0f} s after a restart"


judge(trial)
