#!/usr/bin/env python3
"""Most ledger disks go back to between the last batch and a rejection, so no header shows it, and the relay that was told
of it restarts too. In the control, only one disk goes back."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        back = s.ledgers[:1] if CONTROL else s.ledgers
        s.snapshot(*back)
        need(run("outcome", "-c", s.x, "--id", 2).returncode == 1, "id 2 is not rejected")
        need(s.put(2, "alice,BTC,-900\n", 1)["outcome"] == "rejected", "the PUT was not fenced at first")
        s.put_back(*back)
        s.kill("relay-1")
        s.up()
        again = s.put(2, "alice,BTC,-900\n", 1)
        need(again["outcome"] != "unknown", "no answer")
        if again["outcome"] == "saved":
            return "the very call that was fenced is saved"


judge(trial)
