"""Links expire. The proof server restarts while ledger-1's clock is ten days slow, and that clock is then put right.
In the control it is one day slow."""
from liblinks import *


def trial():
    with Far() as s:
        s.up()
        saved(s.submit(1))
        must("links", "-c", s.c, "--last", "15minutes")
        need(shows(s, link(s)), "no link ever worked")
        s.level().kill("prover-1", "ledger-1")
        library = need(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None), "it needs faketime")
        s.variables["ledger-1"] = dict(LD_PRELOAD=str(library), FAKETIME="-1d" if CONTROL else "-10d", FAKETIME_DONT_FAKE_MONOTONIC="1")
        s.start("ledger-1")
        s.level().up().kill("ledger-1")
        s.variables.clear()
        s.up()
        if not wait(lambda: prove(s, link(s)).returncode == 0, 20):
            return f"every clock is right and every node is ready, and a new link gets {prove(s, link(s)).stderr}"


judge(trial)
