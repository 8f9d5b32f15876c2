"""The only ledger node's clock is a day fast while `links --last` gives a longer time. Then it is put right. New links must work.
With --control the clock is put right before the command."""
from links import *


def trial():
    with Site(ledgers=1) as s:
        set_clock = fake_clock(s, "ledger-1")
        s.up()
        last(s, "15minutes")
        need(works(s, issue(s)), "the link never worked")
        set_clock(86400)
        time.sleep(3)
        if CONTROL:
            set_clock(0)
        run("links", "-c", s.c, "--last", "1hour")
        set_clock(0)
        time.sleep(6)
        if works(s, issue(s), 10):
            return None
        said = f"every clock is right, prover-1 is {detail(s)}, and a new link gets: {use(s, issue(s))}"
        s.kill("prover-1")
        (s.m / "prover-1/data/ended-links").unlink(missing_ok=True)
        s.up()
        last(s, "forever", "--revive-ended")
        last(s, "15minutes")
        return said + ("" if works(s, issue(s), 8) else ". Removing ended-links, `--last forever` and `--last 15minutes` do not end that")


judge(trial)
