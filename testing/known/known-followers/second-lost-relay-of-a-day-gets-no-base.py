#!/usr/bin/env python3
"""A10: any batch of the last seven days can be rebuilt.

The ledger node has no room for an archive, and the only relay has. The relay's disk is replaced twice in a day. With --control it is replaced once."""
from lib import *


def test():
    need(time.time() % DAY < DAY - 600, "the day is about to end")
    with Cluster("--slice-bits", 2) as c:
        c.set("ledger", replica__store__fold_cycle_batches=20, feed__archive__keep_bytes=0)
        c.set("prover", replica__store__fold_cycle_batches=20)  # Only sooner.
        c.up()
        c.stream(300, pause=0.5)
        for _ in range(1 if CONTROL else 2):
            c.kill("relay-1")
            c.wipe("relay-1")
            c.up()
            time.sleep(20)
            c.stream(300, pause=0.5)
        if (done := c.ask("totals", "--batch", c.last - 250)).returncode:
            return f"a batch that was saved after the relay came back cannot be rebuilt: {said(done)}"


judge(test)
