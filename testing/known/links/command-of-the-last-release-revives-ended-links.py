"""A leaked link is ended while a proof server is down. It comes back, and refuses the link. Then 0.4.0's command makes some other record (it
shortens the time), and the server is restarted. With --control the new command makes that record. It needs ROOTBOOK_8FFFA523."""
from links import *


def trial():
    with Site(provers=2) as s:
        s.up()
        last(s, "1day")
        leaked = issue(s)
        need(works(s, leaked), "the link never worked")
        s.kill("prover-1")
        last(s, "1second")
        need(has_ended(s, leaked, server="prover-2"), "the link never ended")
        last(s, "1day")
        s.up()
        need(has_ended(s, leaked), "the server that was down honours it")
        done = subprocess.run([BIN if CONTROL else os.environ["ROOTBOOK_8FFFA523"], "links", "-c", s.c, "--last", "12hours"], capture_output=True, text=True)
        time.sleep(3)
        s.kill("prover-1", how=signal.SIGTERM)
        s.up()
        need(works(s, issue(s)), "a new link does not work")
        if works(s, leaked, 5):
            return f"an ended link, which this server had refused with 401, shows its balance again. 0.4.0 said: {done.stdout}{done.stderr}"


judge(trial)
