"""`join` is killed once a ledger node has noted its token. In the control it is killed before it reaches any."""
from libcontrol import *


def trial():
    with Far(ledgers=1) as s:
        s.up()
        invited = s.invite("relay")
        join = ["join", s.m / invited["name"], "--token", invited["token"]]
        if CONTROL:
            s.pause("ledger-1")
        job, end = s.spawn("join", [BIN, *join]), time.monotonic() + (1 if CONTROL else 20)
        while time.monotonic() < end and not any(s.store.glob("joined/*")):
            pass
        job.kill()
        need(job.wait() and not join[1].exists(), "it finished first")
        s.resume("ledger-1")
        if (done := run(*join)).returncode:
            return f"the same command on the same machine fails: {done.stderr}"


judge(trial)
