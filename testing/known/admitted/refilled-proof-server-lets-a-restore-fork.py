"""The store is a folder, and there is no auditor. The relay is down for batch 2. The proof server then loses its disk, the ledger nodes
are lost, and the store and the exchange's `seen` go back to batch 1. The relay returns and refills the proof server. In the control the
proof server keeps its disk."""
from lib import *


def trial():
    with Site(auditors=0) as s:
        s.up().stream(1, 1, "--stored").level().kill("relay-1", how=signal.SIGTERM)
        s.at_once(lambda: copy(s.store, s.home / "old-store"))
        copy(s.x, s.home / "old-x")
        first = saved(s.submit(2))
        s.level().kill(*s.nodes)
        copy(s.home / "old-store", s.store)
        copy(s.home / "old-x", s.x)
        if not CONTROL:
            shutil.rmtree(s.m / "prover-1/data")
        s.start("relay-1", "prover-1")
        time.sleep(5)
        if run("restore", "-c", s.c, "--timeout", 5).returncode:
            return None
        s.copy_out(*s.ledgers)
        s.start(*s.ledgers)
        return fork(first, s.submit(2, "--timeout", 20, rows="bob,BTC,1\n"))


judge(trial)
