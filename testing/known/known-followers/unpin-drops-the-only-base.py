#!/usr/bin/env python3
"""A10: any batch of the last seven days can be rebuilt. reference.md: `unpin` withdraws a `pin`.

Every pin is lost, and the ledger orders a base. The exchange pins that listed batch for a report, and then unpins it.
With --control it does neither."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, provers=2) as c:
        c.set("ledger", replica__store__fold_cycle_batches=20), c.set("prover", replica__store__fold_cycle_batches=20)  # Only sooner.
        c.up()
        c.stream(200, pause=0.5)
        keepers = c.named("ledger") + c.named("prover")
        c.stop(*keepers)
        for name in keepers:
            shutil.rmtree(c.dir / name / "data/pins")
        c.up()
        base, asked = need(wait(lambda: c.pins()["archived_from"], 60, 1), "no base"), c.last
        c.stream(250, pause=0.4)
        must("totals", "-c", c.dir, "--batch", asked)
        if not CONTROL:
            must("pin", "-c", c.dir, "--batch", base)
            print(said(c.ask("unpin", "--batch", base)))
        time.sleep(25)
        if (done := c.ask("totals", "--batch", asked)).returncode:
            return f"batch {asked}, a minute old, is lost for good: {said(done)}; pins: {[p['batch'] for p in c.pins()['pins']]}"


judge(test)
