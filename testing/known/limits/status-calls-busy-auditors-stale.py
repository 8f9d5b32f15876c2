#!/usr/bin/env python3
"""`status` is run while a backlog is saved. In the control, the backlog is over first."""
from concurrent.futures import ThreadPoolExecutor

from lib import *


def trial():
    with Site() as s, ThreadPoolExecutor() as pool:
        s.up()
        backlog = pool.submit(s.stream, 1, 1000)
        if CONTROL:
            backlog.result()
            s.level()
        for _ in range(20):
            status = s.status()
            newest = max(status[name]["batch"] for name in s.ledgers)
            if status["auditor-1"]["state"] == "stale" and wait(lambda: s.status()["auditor-1"]["batch"] >= newest, 1):
                return "an auditor that is under a second behind is called stale"
            time.sleep(0.1)
        backlog.result()


judge(trial)
