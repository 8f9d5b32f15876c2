#!/usr/bin/env python3
"""O7: `check` names a stopped follower's missing `accepted` or pin slice, and an open auditor's damaged `totals`.

With --control each case flips a bit in a segment instead."""
from lib import *


def flip(file, at):
    damaged = bytearray(file.read_bytes())
    damaged[at] ^= 1
    file.write_bytes(damaged)


def test():
    with Cluster("--slice-bits", 2) as c:
        c.up().submit_many(3)
        need(c.level(), c.brief())
        find = lambda node, pattern: next(iter(sorted((c.dir / node / "data").glob(pattern))), None)
        need(wait(lambda: find("prover-1", "pins/0.003.slice") and find("auditor-1", "totals"), 15), "no pin or totals")
        c.stop(*c.names)
        passed = []
        for node, name, harm in [
            ("auditor-1", "accepted", Path.unlink),
            ("prover-1", "pins/0.003.slice", Path.unlink),
            ("auditor-1", "totals", lambda file: flip(file, 0)),
        ]:
            must("check", c.dir / node)
            file = find(node, "segments/*.segment" if CONTROL else name)
            whole = file.read_bytes()
            flip(file, 100) if CONTROL else harm(file)
            if run("check", c.dir / node).returncode == 0:
                passed.append(f"{node}'s {name}")
            file.write_bytes(whole)
        if passed:
            return "check finds no damage in " + ", ".join(passed)


judge(test)
