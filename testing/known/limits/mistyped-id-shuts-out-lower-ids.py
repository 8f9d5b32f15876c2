#!/usr/bin/env python3
"""Id 2 is mistyped as 2000000. In the control, it is typed right."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.submit(1, "alice,BTC,1\n"))
        typed = s.submit(2 if CONTROL else 2_000_000, "alice,BTC,1\n", "--after", 1)
        if typed["outcome"] == "saved" and (third := s.submit(3, "alice,BTC,1\n"))["outcome"] == "rejected":
            return f"the exchange cannot go on with its own numbers: {third['reason']}"


judge(trial)
