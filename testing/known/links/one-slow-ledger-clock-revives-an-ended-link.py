"""One of three ledger nodes is down, and another's clock is 10 minutes slow. A leaked link is ended as `links --help` says: 1second, and then
the time that is wanted. It must stay ended. With --control the clock is right."""
from links import *


def trial():
    with Site() as s:
        set_clock = fake_clock(s, "ledger-2")
        s.up()
        s.kill("ledger-3")
        set_clock(0 if CONTROL else -600)
        last(s, "1day")
        leaked = issue(s)
        need(works(s, leaked), "the link never worked")
        last(s, "1second")
        need(wait(lambda: use(s, leaked) != "works", 20), "the link never stopped")
        time.sleep(5)
        between = use(s, leaked)
        done = run("links", "-c", s.c, "--last", "1day")
        set_clock(0)
        if works(s, leaked, 8):
            return f"the leaked link was refused ({between}), and shows its balance again. The command said: {done.stdout}{done.stderr}"


judge(trial)
