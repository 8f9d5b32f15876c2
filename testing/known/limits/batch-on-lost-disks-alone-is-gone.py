#!/usr/bin/env python3
"""Batch 2 is saved while the followers are down, and then every ledger disk is lost. In the control, the followers got it."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.submit(1, "alice,BTC,1\n"))
        s.level(batch=1)
        must("backup", "-c", s.c, s.home / "backup")
        if not CONTROL:
            s.kill(*s.followers)
        last = saved(s.submit(2, "alice,BTC,500\n"))
        s.level(batch=2)
        s.wipe(*s.ledgers)
        s.start(*(name for name in s.followers if name not in s.nodes))
        shutil.copy(s.x / "exchange/seen", s.c / "exchange/seen")
        done = s.restore("--timeout", 5)
        if done.returncode != 0:
            need("--batch" in done.stdout + done.stderr, done.stdout + done.stderr)
            return "a saved batch cannot be restored without the file that was submitted"
        need(json.loads(done.stdout)["root"] == last["root"], done.stdout)


judge(trial)
