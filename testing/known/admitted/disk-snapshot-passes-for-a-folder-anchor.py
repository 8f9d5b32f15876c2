"""One machine with the default store is put back to a snapshot of its disk, with every follower. The exchange uses curl.
In the control it is put back from a copy of its files, which the ledger nodes notice."""
from frozen import *


def trial():
    with Site(apart=False) as s:
        s.up().stream(1, 3, "--stored").level().kill(*s.nodes)
        copy(s.c, s.home / "snapshot")
        first = saved(s.up().put(4, "alice,BTC,500\n"))
        s.level().kill(*s.nodes)
        (copy if CONTROL else write_back)(s.home / "snapshot", s.c)
        s.start(*s.names)
        return fork(first, s.put(4, "alice,BTC,-900\n"))


judge(trial)
