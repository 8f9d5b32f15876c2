#!/usr/bin/env python3
"""One ledger node has a disk of 1,100 MiB to itself, and its archive has long been pruning. It is restarted, and batches go on as before.
With --control it is not restarted. With $FIRST, that program runs until the restart, as in an upgrade."""
from lib import *
import lib
N = 50_000


def test():
    own_mounts()
    new = lib.BIN
    lib.BIN = os.environ.get("FIRST", new)
    books = "account,asset,balance\n" + "".join(f"u{n},BTC,1000\n" for n in range(N))
    rows = "account,asset,change\n" + "".join(f"u{n},BTC,1\n" for n in range(N))
    with Cluster("--slice-bits", 2, books=books, auditors=0) as c:
        founded = shutil.copytree(c.dir / "ledger-1/data", c.home / "founded")
        with SmallDisk(c, "ledger-1", 1100) as disk:
            shutil.copytree(founded, disk.path, dirs_exist_ok=True)
            for role in ("ledger", "prover"):
                c.set(role, replica__store__fold_cycle_batches=10)
            c.set("ledger", checkpoint_ms=1000), c.set("relay", archive__keep_bytes=300 << 20)
            c.start(*c.names, program=lib.BIN), c.up()
            for n in range(1, 451):
                if n == 251 and not CONTROL:
                    need(not (disk.path / "archive/000000000001.batch").exists(), "it has not pruned yet")
                    c.restart("ledger-1"), c.up()
                if (done := c.ask("submit", "-", "--id", n, input=rows)).returncode:
                    need(n > 250, said(done))
                    return f"batch {n}, {shutil.disk_usage(disk.path).free >> 20} MiB free: {said(done)}"
                time.sleep(0.2)


judge(test)
