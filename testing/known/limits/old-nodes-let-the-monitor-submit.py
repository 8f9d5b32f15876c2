#!/usr/bin/env python3
"""The monitor's key submits a batch to ledger nodes of 0.3.0. In the control, the nodes are today's."""
from lib import *


def trial():
    older = need(OLDER, "ROOTBOOK_OLDER must name the program of 0.3.0")
    with Site(program=older) as s:
        s.start(*s.names, program=older)
        s.level()
        must("split-keys", "-c", s.c)
        s.kill(*s.names)
        for name in s.names:
            for file in "roster.toml", "trust.json":
                shutil.copy(s.c / name / file, s.m / name)
        s.start(*s.names, program=BIN if CONTROL else older)
        s.level()
        for file in "key.pem", "cert.pem":
            shutil.copy(s.c / "monitor" / file, s.x / "exchange")
        done = run("submit", "-c", s.x, "-", "--id", 1, "--timeout", 10, program=older, input="account,asset,change\nalice,BTC,1\n")
        if done.returncode == 0:
            return "a key that may only read has saved a batch"


judge(trial)
