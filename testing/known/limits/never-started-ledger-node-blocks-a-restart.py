#!/usr/bin/env python3
"""The ledger nodes restart after `ledger add`, whose machine has never run. In the control, nothing is added."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        if not CONTROL:
            must("ledger", "add", "-c", s.c, "--at", f"127.0.0.1:{PORT + 500}")
        s.level(batch=1).until_marked()
        s.kill(*s.ledgers)
        s.start(*s.ledgers)
        if s.put(2, "alice,BTC,1\n", 1, seconds=15)["outcome"] != "saved":
            need("ledger-4" in str(s.status()["ledger-1"]), s.table())
            return "no batch is saved until somebody dismisses ledger-4"


judge(trial)
