#!/usr/bin/env python3
"""A stopped ledger node's only log file is cut to nothing, as by a copy to a full disk. `check` must say so. With --control the file is removed."""
from lib import *


def test():
    with Cluster(ledgers=3) as c:
        c.up()
        c.submit_many(10)
        need(c.level(), "the nodes are not level")
        time.sleep(2)
        c.kill(*c.named(""))
        must("check", c.dir / "ledger-1")
        for file in need(list(c.dir.glob("ledger-1/data/raft/log-*")), "no log file"):
            file.unlink() if CONTROL else file.write_bytes(b"")
        if (done := run("check", c.dir / "ledger-1")).returncode == 0:
            return f"with an empty log file: {said(done)}"


judge(test)
