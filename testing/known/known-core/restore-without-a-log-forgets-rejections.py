#!/usr/bin/env python3
"""A `PUT` with no ticket, of an id that was called rejected, must stay `fenced` after a restore.

Every ledger disk is lost. In the control one survives, and its log has the fence."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        need(s.outcome(2)["outcome"] == "rejected", "id 2 is not rejected")
        need(s.put(2, "alice,BTC,-900\n", 1)["outcome"] == "rejected", "the PUT was not fenced at first")
        s.level(batch=1)
        must("backup", "-c", s.c, s.home / "backup")
        s.kill(*s.ledgers)
        if CONTROL:
            copy(s.m / "ledger-1/data", s.c / "ledger-1/data")
        need((done := s.restore()).returncode == 0, done.stdout)
        s.copy_out(*s.ledgers)
        s.up()
        again = s.put(2, "alice,BTC,-900\n", 1)
        need(again["outcome"] != "unknown", "no answer")
        if again["outcome"] == "saved":
            return "a PUT with no ticket, of an id that was called rejected, is saved"


judge(trial)
