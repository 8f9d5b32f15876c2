#!/usr/bin/env python3
"""A10: any batch of the last seven days can be rebuilt.

The exchange has batch 20 pinned. At batch 260 every copy of the day's scheduled pin is lost, and batch 20 still leads to all since. The exchange unpins it as soon as the nodes are back.
With --control it does so 25 s later, when the ledger has ordered a base."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, provers=2) as c:
        c.set("ledger", replica__store__fold_cycle_batches=20), c.set("prover", replica__store__fold_cycle_batches=20)  # Only sooner.
        c.up()
        c.stream(20)
        must("pin", "-c", c.dir, "--batch", 20)
        c.stream(240, pause=0.5)
        keepers = c.named("ledger") + c.named("prover")
        c.stop(*keepers)
        for name in keepers:
            for file in (c.dir / name / "data/pins").glob("0.*"):
                file.unlink()
        c.up()
        time.sleep(25 * CONTROL)
        must("unpin", "-c", c.dir, "--batch", 20)
        time.sleep(20)
        if (done := c.ask("totals", "--batch", 50)).returncode:
            return f"batch 50, a minute old, is lost for good: {said(done)}; pins: {[p['batch'] for p in c.pins()['pins']]}"


judge(test)
