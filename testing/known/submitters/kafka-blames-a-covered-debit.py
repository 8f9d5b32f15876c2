#!/usr/bin/env python3
"""An account with 1,000 is debited 800 and then 300, on one partition. In the control, it is 300 and then 800."""
from topic import *


def trial():
    with Site() as s:
        topic = Topic(s.init().up())
        first, second = (300, 800) if CONTROL else (800, 300)
        topic.send(("covered", "u1", -first), ("overdraft", "u1", -second))
        said = topic.stop_of("connector", "--hold-for", "2s")
        need("would overdraw" in said, said)
        if "--skip 0:1" not in said:
            return f"the overdraft is at offset 1, but u1 has {topic.balance('u1')} and the connector says: {said}"


judge(trial)
