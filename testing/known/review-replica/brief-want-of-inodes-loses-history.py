#!/usr/bin/env python3
"""Recent batches can be rebuilt. Other files leave the ledger node and the relay 100 inodes for 6 s, and four batches of one row are saved meanwhile.
With --control there are no such files."""
from contextlib import ExitStack
from lib import *


def test():
    own_mounts()
    with Cluster("--slice-bits", 2) as c, ExitStack() as disks:
        founded = shutil.copytree(c.dir / "ledger-1/data", c.home / "founded")
        one, two = (disks.enter_context(SmallDisk(c, name, 600)) for name in ("ledger-1", "relay-1"))
        shutil.copytree(founded, one.path, dirs_exist_ok=True)
        for role in ("ledger", "prover"):
            c.set(role, replica__store__fold_cycle_batches=10)  # Only so that few batches will do.
        c.set("ledger", checkpoint_ms=200)
        for disk in one, two:
            subprocess.run(["mount", "-o", "remount,nr_inodes=3000", disk.path], check=True)
        c.up()
        c.stream(300, pause=0.5)
        time.sleep(5)
        rebuilt = lambda: [n for n in (1, 5, 50, 100, 200, 290) if c.ask("totals", "--batch", n).returncode == 0]
        oldest = lambda: [min(disk.path.glob("archive/*.batch")).name for disk in (one, two)]
        before = rebuilt()
        need(len(before) == 6, f"only {before} at first")
        for disk in [] if CONTROL else [one, two]:
            (disk.path / "other").mkdir()
            for n in range(os.statvfs(disk.path).f_favail - 100):
                (disk.path / "other" / str(n)).touch()
        time.sleep(2)
        c.submit_many(4)
        time.sleep(4)
        for disk in one, two:
            shutil.rmtree(disk.path / "other", ignore_errors=True)
        time.sleep(15)
        print(oldest(), c.ask("pins").stdout, said(c.ask("totals", "--batch", 100)), sep="\n")
        if (after := rebuilt()) != before:
            return f"of batches {before}, only {after} can still be rebuilt"


judge(test)
