#!/usr/bin/env python3
"""After `retire --stolen`, the totals of a past batch are the true chain's.

relay-2 was led to a thief for one batch, and is back with its old trust.json while relay-1 is down. With --control it is not led away."""
from thief import *


def test():
    with Cluster("--slice-bits", 2, relays=2) as c:
        mislead_then_retire(c)
        c.start("auditor-1", "prover-1", "relay-1")
        need(c.level(), c.brief())
        true = must("totals", "-c", c.dir, "--batch", 3)
        bring_back(c)
        c.stop("relay-1")
        now = c.ask("totals", "--batch", 3)
        if now.returncode == 0 and now.stdout != true:
            return f"{said(now)}, and not {' '.join(true.split())}"


judge(test)
