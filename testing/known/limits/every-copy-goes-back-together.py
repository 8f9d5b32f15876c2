#!/usr/bin/env python3
"""Every machine goes back to one snapshot, so that nobody holds batch 2. In the control, the relay keeps its disk."""
from lib import *


def trial():
    with Site() as s:
        back = [name for name in s.names if not (CONTROL and name == "relay-1")]
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        s.snapshot(*back)
        first = saved(s.put(2, "alice,BTC,500\n", 1))
        s.level(batch=2)
        s.put_back(*back)
        s.start(*back)
        return fork(first, s.put(3, "alice,BTC,-900\n", seconds=15))


judge(trial)
