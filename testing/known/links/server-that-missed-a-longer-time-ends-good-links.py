"""Links are ended as `links --help` says: 1second, and then the time that is wanted. A proof server is paused (or with AWAY=down, stopped)
during the second command. Links that are issued after it must work there once it is back. With --control it is away only after that command."""
from links import *


def trial():
    with Site(provers=2) as s:
        is_down = os.environ.get("AWAY") == "down"
        leave, come_back = (s.kill, s.start) if is_down else (s.pause, s.resume)
        s.up()
        last(s, "1day")
        leaked = issue(s)
        need(works(s, leaked), "the link never worked")
        last(s, "1second")
        need(has_ended(s, leaked), "the link never ended")
        if not CONTROL:
            leave("prover-1")
        last(s, "1day")
        if CONTROL:
            need(works(s, issue(s)), "a new link does not work")
            leave("prover-1")
        time.sleep(6)
        good = issue(s)
        need(works(s, good, server="prover-2"), "the other server refuses the new link")
        time.sleep(6)
        come_back("prover-1")
        s.level()
        time.sleep(12)
        later = issue(s)
        time.sleep(2)
        need(works(s, later), "it has not learned of the longer time")
        if not works(s, good, 10):
            return f"a link that lasts a day and is under two minutes old works at prover-2. prover-1 is {detail(s)}, and says: {use(s, good)}"


judge(trial)
