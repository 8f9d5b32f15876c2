"""`certificates renew` runs between two calls of `submit` on the exchange's own machine. With --auditor, it is a stopped auditor
that misses it. In the control, the ledger nodes and the relay keep their keys."""
from libcontrol import *


def trial():
    with Far() as s:
        s.up()
        saved(s.submit(1))
        if "--auditor" in sys.argv:
            s.kill("auditor-1")
        must("certificates", "renew", "-c", s.c, *(["prover-1"] if CONTROL else []))
        if "--auditor" in sys.argv:
            s.start("auditor-1")
            saved(s.submit(2, by=s.c))
            return None if s.receipt(2) else f"the auditor cosigns no more: {s.log('auditor-1').splitlines()[-1]}"
        s.level()
        if (answer := s.submit(2)).get("outcome") != "saved":
            return f"`renew` exited 0, and the exchange can submit no more: {answer}"


judge(trial)
