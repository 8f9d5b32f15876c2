#!/usr/bin/env python3
"""The auditor's disk is replaced, and the ledger nodes restart before it has joined. No key changes, and the relay and the proof server stay up.
In the control it joins first."""
from lib import *


def trial():
    with Site(provers=2, relays=2) as s:
        s.up()
        saved(s.put(1, "alice,BTC,1\n"))
        s.level(batch=1).until_marked()
        s.wipe("auditor-1")
        if CONTROL:
            s.up()
            need(wait((s.m / "auditor-1/data/accepted").exists, 30), "the auditor does not join")
            time.sleep(3)
        s.kill(*s.ledgers, *(s.followers if os.environ.get("ALL") else []))
        s.start(*(name for name in s.names if name not in s.nodes))
        if s.put(2, "alice,BTC,1\n", seconds=45)["outcome"] != "saved":
            return f"every node runs, and no batch is saved:\n{s.table()}"


judge(trial)
