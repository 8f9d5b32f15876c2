"""The ledger has changed its signing key. The store loses the group of headers with that change, whose batches have expired.
Every server's disk is lost, and the ledger is restored from the store. In the control the key was never changed."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x = s.c
        s.up().stream(1, 1000, "--stored")
        if not CONTROL:
            must("signing-key", "add", "-c", s.c)
            s.kill(*s.ledgers)
            s.up()
            must("signing-key", "use", "-c", s.c)
        s.stream(1001, 2400, "--stored").level()
        CONTROL or must("signing-key", "retire", "-c", s.c)
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        need(wait(lambda: s.floor() > 2200, 90), "nothing expired")
        must("retention", "-c", s.c, "--keep", "7years")
        s.kill(*s.nodes)
        (s.store / "forever/headers" / number(0)).unlink()
        for loose in (s.store / "forever/loose-headers").glob("000000/00[01]"):
            shutil.rmtree(loose)
        for name in s.names:
            shutil.rmtree(s.c / name / "data")
        must("restore", "-c", s.c, "--absent", "auditor-1,prover-1,relay-1")
        s.start(*s.names)
        s.level(s.ledgers).stream(2401, 2600, "--stored")
        if not wait(lambda: s.status()["prover-1"]["state"] == "ready", 60):
            return f"60 s after 200 new batches, the proof server is {s.status()['prover-1']['state']}"


judge(trial)
