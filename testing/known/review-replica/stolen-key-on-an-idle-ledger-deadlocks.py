#!/usr/bin/env python3
"""After `retire --stolen` and an emptied auditor, a ledger that restarts takes batches again by itself.

The handover is the newest batch. With --control one more batch follows it before `retire`."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, provers=0, ledgers=int(os.environ.get("LEDGERS", 1))) as c:
        c.up().submit_many(2)
        must("signing-key", "add", "-c", c.dir)
        for name in c.named("ledger"):
            c.restart(name)
            need(c.level(), c.brief())
        must("signing-key", "use", "-c", c.dir)
        c.submit_many(1 + CONTROL)
        need(c.level(), c.brief())
        must("signing-key", "retire", "-c", c.dir, "--stolen")
        time.sleep(3)
        c.stop("auditor-1")
        c.wipe("auditor-1")
        c.start("auditor-1")
        joined = wait(lambda: (c.dir / "auditor-1/data/accepted").exists(), 20)
        need(joined or not CONTROL, "the auditor does not join")
        time.sleep(2)
        c.restart(*c.named("ledger"))
        if not c.level(30):
            done = c.ask("submit", "-", "--id", c.last + 1, input="account,asset,change\nu0,BTC,1\n", timeout=15)
            if done.returncode:
                return f"every node runs, and no batch is saved: {c.brief()}"


judge(test)
