"""While the ledger nodes are down, a proof server starts with a clock that is an hour fast. The clock is put right, and later the server is
restarted. Good links must work again. With --control it starts with the right time."""
from links import *


def trial():
    with Site() as s:
        set_clock = fake_clock(s, "prover-1")
        s.up()
        last(s, "15minutes")
        good = issue(s, "BTC")
        need(works(s, good), "the link never worked")
        s.kill("prover-1", *s.ledgers)
        set_clock(0 if CONTROL else 3600)
        s.start("prover-1")
        need(wait(lambda: re.search("works|expired|clocks", use(s, good)), 40), "it does not answer")
        time.sleep(3)
        set_clock(0)
        before = works(s, good, 10) or use(s, good)
        s.kill("prover-1", how=signal.SIGTERM)
        s.start("prover-1")
        if not works(s, good, 20) or before is not True:
            return f"with its clock right again it says: {before}. After a restart it is {detail(s)}, and says: {use(s, good)}"


judge(trial)
