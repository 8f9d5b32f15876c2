"""The store is a folder, and there is no auditor. The relay is down for batch 2. The proof server then loses its disk, and the ledger nodes
go back to batch 1 with the store. The relay refills the proof server, which now runs 19374bec (ROOTBOOK_19374BEC), before they start. In
the control it keeps its disk."""
from frozen import *


def trial():
    old = need(os.environ.get("ROOTBOOK_19374BEC"), "ROOTBOOK_19374BEC is not set")
    with Site(apart=False, auditors=0) as s:
        s.up().stream(1, 1, "--stored").level().kill("relay-1", how=signal.SIGTERM)
        s.at_once(lambda: copy(s.c, s.home / "snapshot"))
        first = saved(s.put(2, "alice,BTC,500\n"))
        s.level().kill(*s.nodes, how=signal.SIGTERM)
        for name in *s.ledgers, "store":
            write_back(s.home / "snapshot" / name, s.c / name)
        if not CONTROL:
            shutil.rmtree(s.m / "prover-1/data")
        s.start("relay-1")
        s.nodes["prover-1"] = s.spawn("prover-1", [old, "node", s.m / "prover-1"])
        need(CONTROL or wait(lambda: s.status()["prover-1"].get("batch") == 1, 45), "the proof server was not refilled")
        s.start(*s.ledgers)
        return fork(first, s.put(2, "alice,BTC,-900\n"))


judge(trial)
