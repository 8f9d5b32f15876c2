#!/usr/bin/env python3
"""800 accounts are debited before their credits, and then another gets a deposit. In the control, it is 5 accounts."""
from topic import *


def trial():
    with Site() as s:
        topic = Topic(s.init().up())
        topic.connect("connector")
        topic.send(("first", "u1", 1))
        need(wait(lambda: topic.balance("u1") == "1001", 20), "the connector did not start")
        topic.send(*((f"debit-{n}", f"new{n}", -5) for n in range(5 if CONTROL else 800)))
        time.sleep(0.1)
        topic.send(("deposit", "u2", 5), partition=1)
        if not wait(lambda: topic.balance("u2") == "1005", 15):
            need(s.jobs["connector"].poll() is None, s.log("connector"))
            return f"after 15 s and {s.log('connector').count('root')} roots, the deposit is in none"


judge(trial)
