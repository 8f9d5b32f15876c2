#!/usr/bin/env python3
"""G18: a proof server can start while the ledger is down.

The ledger is slow: its last 100 batches span more than the archive's retention (here 3 s stand for eight days).
The ledger node stops, and an empty proof server starts beside a sound one. With --control the retention is the default."""
from lib import *


def test():
    with Cluster(provers=2) as c:
        if not CONTROL:
            c.set("relay", archive__keep_ms=3000), c.set("ledger", feed__archive__keep_ms=3000)
        c.up()
        for _ in range(12):
            c.submit_many(5)
            time.sleep(0.5)
        need(c.level(), c.brief())
        time.sleep(5)
        c.kill("ledger-1", "prover-1")
        c.wipe("prover-1")
        c.start("prover-1")
        if not wait(lambda: c.ask("prove", "u0", "BTC", "--from", "prover-1").returncode == 0, 30):
            must("prove", "-c", c.dir, "u0", "BTC", "--from", "prover-2")
            return f"30 s after its start prover-1 proves nothing: {c.brief()}"


judge(test)
