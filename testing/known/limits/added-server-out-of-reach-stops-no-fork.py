#!/usr/bin/env python3
"""Every machine goes back to a snapshot from before a relay was added. That relay holds batch 2, but is paused when the
others start again, and no old folder names it. In the control it is in reach."""
from lib import *


def trial():
    with Site() as s:
        old = list(s.names)
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        s.pause(*old)
        time.sleep(0.3)
        copy(s.m, s.home / "snapshot")
        s.resume(*old)

        must("relay", "add", "-c", s.c, "--at", f"127.0.0.1:{PORT + 40}")
        copy(s.c / "relay-2", s.m / "relay-2")
        s.start("relay-2")
        first = saved(s.put(2, "alice,BTC,500\n", 1))
        s.level(batch=2)

        s.kill(*old)
        if not CONTROL:
            s.pause("relay-2")
        for name in old:
            copy(s.home / "snapshot" / name, s.m / name)
        s.start(*old)
        return fork(first, s.put(3, "alice,BTC,-900\n", seconds=15))


judge(trial)
