#!/usr/bin/env python3
"""O8: `can-stop` refuses only for a true cause.

Two open auditors keep 30 days. One outage, longer than the feed keeps deltas (shortened to seconds), leaves both with the same gap, so each has all that the other has.
With --control there is no outage."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, auditors=3) as c:
        both = ("one", "two")
        for name in both:
            key = new_key(c.home / name, name, "--open")
            must("auditor", "enrol", "-c", c.dir, "--name", name, "--open", "--key", key, "--require", 3)
            copy_without_data(c.home / name, c.dir / name)
            c.names.append(name)
            c.set(name, history_days=30)
        c.set("ledger", feed__archive__keep_ms=2000, replica__store__fold_cycle_batches=10, checkpoint_ms=200)
        c.set("relay", archive__keep_ms=2000)
        c.up()
        own = lambda name, batch: run("totals", "--auditor", c.dir / name, "--offline", "--batch", batch).returncode == 0
        c.stream(5)
        need(wait(lambda: all(own(name, 5) for name in both), 30), "their histories do not begin")
        if not CONTROL:
            c.stop(*both)
        c.stream(160)
        need(wait(lambda: c.stream(40) or c.ask("totals", "--batch", 30).returncode, 60, 0.5), "the exchange keeps batch 30")
        time.sleep(3)
        c.stream(40)
        time.sleep(5)
        c.up()
        time.sleep(5)
        c.stream(5)
        need(c.level(), c.brief())
        time.sleep(5)
        runs = [json.loads(must("pins", "--auditor", c.dir / name, "--offline", "--json"))["rebuildable"] for name in both]
        print(runs)
        need(runs[0] == runs[1], "their histories differ")
        if not wait(lambda: all(c.ask("can-stop", name).returncode == 0 for name in both), 15, 1):
            return f"both can rebuild just {runs[0]}, yet: " + "; ".join(said(c.ask("can-stop", name)) for name in both)


judge(test)
