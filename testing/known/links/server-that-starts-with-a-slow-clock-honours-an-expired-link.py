"""A proof server is down while a link expires, which the other server confirms. Then the ledger nodes stop, and the first server starts with a
clock that is 10 minutes slow, and so behind the newest header. It must not honour the link. With --control its clock is right."""
from links import *


def trial():
    with Site(provers=2) as s:
        set_clock = fake_clock(s, "prover-1")
        s.up().stream(1, 2)
        last(s, "30seconds")
        need(works(s, issue(s)), "no link works")
        leaked = issue(s, "BTC")
        need(works(s, leaked), "the link never worked")
        s.kill("prover-1")
        need(has_ended(s, leaked, 60, "prover-2"), "the link never expired")
        s.kill(*s.ledgers)
        set_clock(0 if CONTROL else -600)
        s.start("prover-1")
        if works(s, leaked, 20):
            return f"a link that prover-2 called expired shows its balance at prover-1, which is {detail(s)}"
        need(re.search("expired|clock", use(s, leaked)), "it does not answer")


judge(trial)
