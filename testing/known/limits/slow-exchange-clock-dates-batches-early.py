#!/usr/bin/env python3
"""The exchange says that batch 1 closed before it did. In the control, its clock is right."""
from datetime import datetime, timezone

from lib import *


def now():
    return datetime.now(timezone.utc).isoformat(timespec="milliseconds")


def trial():
    with Site() as s:
        s.up()
        slow = now()
        time.sleep(1)
        asked = now()
        time.sleep(1)
        saved(s.submit(1, "alice,BTC,1\n", "--closed-at", now() if CONTROL else slow))
        saved(s.submit(2, "alice,BTC,1\n"))
        s.level(batch=2)
        if need(s.receipt("--at", asked), "no receipt")["batch"] != 0:
            return "--at gives the books after a batch that had not closed by then"


judge(trial)
