#!/usr/bin/env python3
"""Only relay-2 holds batch 2, and it is down. The operator dismisses it all the same. In the control, it is running."""
from lib import *


def trial():
    with Site(relays=2) as s:
        back = [name for name in s.names if name != "relay-2"]
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        s.snapshot(*back)
        first = saved(s.put(2, "alice,BTC,500\n", 1))
        s.level(batch=2)
        s.put_back(*back)
        if not CONTROL:
            s.kill("relay-2")
        s.start(*back)
        if not CONTROL:
            wait(lambda: run("dismiss", "-c", s.c, "relay-2").returncode == 0, 20)
        return fork(first, s.put(3, "alice,BTC,-900\n", seconds=15))


judge(trial)
