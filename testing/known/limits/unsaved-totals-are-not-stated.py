#!/usr/bin/env python3
"""An open auditor cosigns a batch whose totals it cannot save, and is then left alone. In the control, it can save them.

A folder in the draft's place fails the write, as a full disk does. A kill before the write ends leaves the same files."""
from lib import *


def trial():
    with Site(ledgers=1) as s:
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1)
        def stated():
            return run("totals", "--auditor", s.m / "auditor-1", "--offline", "--json")
        def states(batch):
            return (done := stated()).returncode == 0 and json.loads(done.stdout)["batch"] == batch
        need(wait(lambda: states(1), 30), "it does not state batch 1")
        draft = s.m / "auditor-1/data/totals.draft"
        if not CONTROL:
            draft.mkdir()
        saved(s.put(2, "alice,BTC,1\n", 1))
        need(s.receipt("--batch", 2), "batch 2 is not cosigned")
        wait(lambda: states(2), 5)
        s.kill(*s.nodes)
        if not CONTROL:
            draft.rmdir()
        s.start("auditor-1")
        if not wait(lambda: states(2), 10):
            return f"it cosigned batch 2, but cannot state its totals: {' '.join(stated().stdout.split())}"


judge(trial)
