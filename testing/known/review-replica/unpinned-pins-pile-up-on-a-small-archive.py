#!/usr/bin/env python3
"""operator.md: "An unpinned batch stays as a base until its deltas go". No fault: the archives have a `keep_bytes` that holds less than a day.

Five times, the exchange pins the newest batch, unpins it, and goes on until its deltas have gone from every archive.
With --control the archives keep everything."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, provers=2, auditors=0) as c:
        for role in ("ledger", "prover"):
            c.set(role, replica__store__fold_cycle_batches=10)  # Only sooner.
        c.set("ledger", checkpoint_ms=200)
        if not CONTROL:
            c.set("ledger", feed__archive__keep_bytes=150_000), c.set("relay", archive__keep_bytes=150_000)
        c.up()
        has = lambda n: any(c.dir.glob(f"*/data/archive/{n:012}.batch"))
        def move_on():
            first = c.last + 1
            c.stream(200, pause=0.2)
            need(CONTROL or wait(lambda: c.stream(20) or not has(first), 60, 0.5), "the deltas stay")
        move_on()
        time.sleep(12)  # For the ledger's own base of the day.
        move_on()
        unpinned = []
        for _ in range(5):
            unpinned.append(c.last)
            must("pin", "-c", c.dir, "--batch", c.last)
            print(said(c.ask("unpin", "--batch", c.last)), flush=True)
            move_on()
        time.sleep(15)
        print(said(c.ask("unpin", "--batch", unpinned[0])))
        time.sleep(10)
        print(c.ask("pins").stdout, said(c.ask("totals", "--batch", unpinned[0] + 1)))
        kept = {name: [n for n in unpinned if any((c.dir / name / "data/pins").glob(f"{n}.*.slice"))] for name in c.named("prover") + c.named("ledger")}
        if any(kept.values()):
            return f"unpinned {unpinned}; deltas left after them: {[n for n in unpinned if has(n + 1)]}; still on disk: {kept}"


judge(test)
