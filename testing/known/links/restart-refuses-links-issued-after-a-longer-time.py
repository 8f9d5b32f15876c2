"""Links are ended as `links --help` says, and one is issued at once after the second command. It works. The proof server is later
restarted in the ordinary way. No clock is wrong. With --control there is no restart."""
from links import *


def trial():
    with Site() as s:
        s.up()
        last(s, "1day")
        leaked = issue(s)
        need(works(s, leaked), "the link never worked")
        last(s, "1second")
        need(has_ended(s, leaked), "the link never ended")
        last(s, "1day")
        good = issue(s)
        need(works(s, good, 10), f"the new link never worked: {use(s, good)}")
        time.sleep(10)
        if not CONTROL:
            s.kill("prover-1", how=signal.SIGTERM)
            s.up()
        need(works(s, issue(s)), "a later link does not work")
        if not works(s, good, 15):
            return f"a link that lasts a day worked before the restart. Now prover-1 is {detail(s)}, and says: {use(s, good)}"


judge(trial)
