#!/usr/bin/env python3
"""`check` names damage in a stopped node's data.

One bit flips in an auditor's `data/headers/`. With --control it flips in a segment."""
from lib import *


def test():
    with Cluster("--slice-bits", 2) as c:
        c.up().submit_many(3)
        folder = c.dir / "auditor-1"
        need(c.level() and wait(lambda: (folder / "data/headers/000").exists(), 10), c.brief())
        c.stop("auditor-1")
        must("check", folder)
        file = folder / "data" / ("segments/slice-000.segment" if CONTROL else "headers/000")
        damaged = bytearray(file.read_bytes())
        damaged[-1] ^= 1
        file.write_bytes(damaged)
        if run("check", folder).returncode == 0:
            return f"`check` finds no damage in {file.relative_to(folder)}"


judge(test)
