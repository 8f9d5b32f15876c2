#!/usr/bin/env python3
"""The ledger nodes restart while the only auditor is gone for good. In the control, it is running."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        if not CONTROL:
            s.kill("auditor-1")
        s.kill(*s.ledgers, "relay-1")
        s.start(*s.ledgers, "relay-1")
        if s.put(2, "alice,BTC,1\n", 1, seconds=15)["outcome"] != "saved":
            need("auditor-1" in str(s.status()["ledger-1"]), s.table())
            return "no batch is saved until somebody dismisses auditor-1"


judge(trial)
