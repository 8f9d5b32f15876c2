#!/usr/bin/env python3
"""Any batch of the last seven days can be rebuilt.

The ledger node and the relay have disks of 400 MiB, less than an archive leaves free. The control's have 4,000 MiB."""
from lib import *


def test():
    own_mounts()
    with Cluster("--slice-bits", 2, provers=2) as c:
        shutil.copytree(c.dir / "ledger-1/data", c.home / "founded")
        mib = 4000 if CONTROL else 400
        with SmallDisk(c, "ledger-1", mib) as disk, SmallDisk(c, "relay-1", mib):
            shutil.copytree(c.home / "founded", disk.path, dirs_exist_ok=True)
            c.set("ledger", replica__store__fold_cycle_batches=10)
            c.up()
            c.stream(200, pause=0.5)
            need(c.level(), c.brief())
            totals = lambda: c.ask("totals", "--batch", 20)
            if wait(lambda: totals().returncode != 0, 20, 1) and not wait(lambda: totals().returncode == 0, 10, 1):
                return f"a batch of a minute ago cannot be rebuilt: {said(totals())}"


judge(test)
