"""A proof server and its relay are down when links begin to expire. They start again while the ledger nodes are paused.
In the control the relay has stayed up."""
from liblinks import *


def trial():
    with Far() as s:
        s.up()
        saved(s.submit(1))
        old = link(s)
        need(shows(s, old), "the link never worked")
        down = ["prover-1"] if CONTROL else ["relay-1", "prover-1"]
        s.level().kill(*down)
        must("links", "-c", s.c, "--last", "1s")
        s.pause(*s.ledgers)
        s.start(*down)
        need(wait(lambda: s.log("prover-1").count("serving proofs") == 2, 30), "the proof server did not start")
        time.sleep(5)
        if shows(s, old):
            return "a proof server that was down when links began to expire shows a balance for a link with no token"


judge(trial)
