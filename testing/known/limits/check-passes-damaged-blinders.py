#!/usr/bin/env python3
"""One bit of a stopped open auditor's `blinders` is flipped. In the control, the file is emptied instead."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        saved(s.submit(1, "alice,BTC,7\n"))
        s.level()
        s.kill("auditor-1")
        auditor = s.m / "auditor-1"
        must("check", auditor)
        blinders = auditor / "data/blinders"
        damaged = bytearray(blinders.read_bytes())
        damaged[-1] ^= 1
        blinders.write_bytes(b"" if CONTROL else damaged)
        if run("check", auditor).returncode == 0:
            return "check finds no damage"


judge(trial)
