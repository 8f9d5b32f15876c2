#!/usr/bin/env python3
"""The store takes no cosignatures, and the auditor then leaves. Each feed server's disk is replaced, once `can-stop` agrees.

In the control, the store is mended first."""
from lib import *


def trial():
    with Site(relays=2) as s:
        obstacle = s.c / "store/kept/cosignatures"
        obstacle.touch()
        s.up().stream(1, 400)
        s.level(batch=400).kill("auditor-1")
        prove = lambda *flags: run("prove", "-c", s.c, "alice", "BTC", "--batch", 5, *flags)
        if CONTROL:
            obstacle.unlink()
            need(wait(lambda: prove("--offline").returncode == 0, 60), "the cosignatures are not stored")
        for name in "relay-1", "relay-2", *s.ledgers:
            if (asked := run("can-stop", "-c", s.c, name, "--wait", 20)).returncode:
                need("cosignatures" in asked.stdout, asked.stdout + asked.stderr)
                return None
            s.wipe(name)
            s.start(name)
            s.level()
        if not CONTROL:
            obstacle.unlink()
        if not wait(lambda: prove().returncode == 0, 70):
            return f"can-stop agreed each time, and now: {prove().stderr.strip()}"


judge(trial)
