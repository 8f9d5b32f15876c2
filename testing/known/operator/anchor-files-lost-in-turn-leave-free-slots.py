"""A folder anchor loses one file at a time: its index, its spare, its log (or as ORDER says). After each loss the ledger starts, saves batches
and runs for a while. After a `restore`, `anchor found` calls the anchor put back. In the control the index stays."""

from lib import *


def trial():
    with Site(apart=False) as s:
        s.x, last = s.c, 123
        s.up().stream(1, last)
        for lost in os.environ.get("ORDER", "index,spare,log").split(","):
            s.kill(*s.nodes)
            if not (CONTROL and lost == "index"):
                (s.store / f"anchor/000000000000.{lost}").unlink()
            for _ in range(2):
                s.kill(*s.nodes)
                s.up().stream(last + 1, last := last + 1), time.sleep(3)
        s.kill(*s.nodes)
        must("restore", "-c", s.c)
        s.up(), time.sleep(6)
        s.kill(*s.nodes)
        if (found := run("anchor", "found", "-c", s.c)).returncode:
            return found.stderr


judge(trial)
