"""Times submits and keys. It adds batches to the running trial cluster that it is given."""

import itertools
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from decimal import Decimal
from functools import partial

from rootbook.exchange import Changes, Exchange, Issuer, Saved

KEYS = 10_000
STEPS, STEP_SECONDS = 100, 0.005


def report(name: str, job: Callable[[], object], runs: int) -> None:
    walls, cpus = [], []
    for _ in range(runs):
        wall, cpu = time.perf_counter(), time.process_time()
        job()
        walls.append(1000 * (time.perf_counter() - wall))
        cpus.append(1000 * (time.process_time() - cpu))
    print(f"{name}: CPU {statistics.median(cpus):.1f} ms, wall {statistics.median(walls):.1f} ms")


def report_open_batch(exchange: Exchange, ids: Iterator[int], size: int, runs: int) -> None:
    """Adds rows over half a second, and times only the close."""
    walls, cpus = [], []
    for _ in range(runs):
        began, cpu = time.perf_counter(), time.process_time()
        with exchange.open_batch(Changes(), id=next(ids), after=None) as batch:
            for step in range(STEPS):
                time.sleep(max(0, began + step * STEP_SECONDS - time.perf_counter()))
                for n in range(step, size, STEPS):
                    batch.rows.add(f"user-{n}", "BTC", f"{n}.25")
            closed = time.perf_counter()
            outcome = batch.close()
        walls.append(1000 * (time.perf_counter() - closed))
        cpus.append(1000 * (time.process_time() - cpu))
        assert isinstance(outcome, Saved), outcome
    cpu, wall = statistics.median(cpus), statistics.median(walls)
    print(f"an open batch of {size} rows: CPU {cpu:.1f} ms with the adding, close {wall:.1f} ms")


def main(cluster: str) -> None:
    ids, issuer = itertools.count(time.time_ns()), Issuer(cluster)
    with Exchange(cluster) as exchange:

        def submit(rows: Changes) -> None:
            outcome = exchange.submit(rows, id=next(ids), after=None)
            assert isinstance(outcome, Saved), outcome

        for size, runs in ((1, 101), (50_000, 9)):
            texts = [(f"user-{n}", "BTC", f"{n}.25") for n in range(size)]
            decimals = [(account, asset, Decimal(amount)) for account, asset, amount in texts]
            report(f"adding {size} rows of text", partial(Changes, texts), runs)
            report(f"adding {size} rows of Decimal", partial(Changes, decimals), runs)
            report(f"submitting {size} rows", partial(submit, Changes(texts)), runs)
        report_open_batch(exchange, ids, 50_000, 9)
    report(f"{KEYS} keys", lambda: [issuer.key(str(n)) for n in range(KEYS)], 5)
    report(f"{KEYS} links", lambda: [issuer.link(str(n), "BTC", "USDT") for n in range(KEYS)], 5)


if __name__ == "__main__":
    main(sys.argv[1])
