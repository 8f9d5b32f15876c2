#!/usr/bin/env python3
"""U4, A12, G20: a listed pin stays provable until its end, and only `unpin` ends it early.

A batch is pinned for seven years, and `backup` runs. Once its deltas have left the archive, both proof servers lose their disks.
Retention is shortened to seconds. With --control one loses its disk."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, provers=2) as c:
        c.set("ledger", feed__archive__keep_ms=2000, replica__store__fold_cycle_batches=10, checkpoint_ms=200)
        c.set("relay", archive__keep_ms=2000)
        c.up().submit_many(5)
        must("pin", "-c", c.dir, "--batch", 3, "--keep", "7years")
        need(wait(lambda: any(pin["batch"] == 3 and pin["copies"] == 2 for pin in c.pins()["pins"]), 20), "the pin did not spread")
        def is_pruned():
            c.stream(40)
            return all(c.call(name, "/v1/batches/2/open/0")[0] == 410 for name in ("ledger-1", "relay-1"))
        need(wait(is_pruned, 40, 0.5), "the deltas stay")
        must("backup", "-c", c.dir, c.home / "backup")
        need(c.proof_status("prover-1", 3) == 200, "the pin is not provable to begin with")
        for name in ["prover-1"] if CONTROL else c.named("prover"):
            c.kill(name)
            c.wipe(name)
        c.up()
        if not wait(lambda: c.proof_status("prover-1", 3) == 200, 20):
            print("the backup has:", *sorted(path.name for path in (c.home / "backup/data").iterdir()), "\npins:", said(c.ask("pins")))
            return f"a proof gets {c.proof_status('prover-1', 3)}, and `totals` says {said(c.ask('totals', '--batch', 3))}"


judge(test)
