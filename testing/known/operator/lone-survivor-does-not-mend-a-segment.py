"""All three ledger nodes stop, and two are lost. The third has a bad bit in a segment, which the store could replace.
The operator starts it and runs `restore`, as the manual says. The control has no bad bit."""
from lib import *


def trial():
    with Site() as s:
        s.up().stream(1, 20, "--stored").level().kill("ledger-1", "ledger-2", "ledger-3")
        segment = max((s.m / "ledger-3/data").glob("**/segments/*"), key=lambda path: path.stat().st_size)
        if not CONTROL:
            flip(segment, segment.stat().st_size // 2)
        s.start("ledger-3")
        need(wait(lambda: s.status()["ledger-3"]["state"] != "down", 30), "ledger-3 did not start")
        before = s.ledgers
        done = run("restore", "-c", s.c, "--absent", "ledger-1,ledger-2", timeout=240)
        after, state = s.ledgers, s.status()["ledger-3"]["state"]
        if os.environ.get("VERBOSE"):
            print(s.table(), s.log("ledger-3")[-1500:])
        if done.returncode:
            s.kill("ledger-3")
            must("restore", "-c", s.c, "--absent", ",".join(before))
            s.copy_out(*s.ledgers)
            s.start(*s.ledgers)
        s.copy_out()
        need(saved(s.submit(21, "--timeout", 60))["batch"] == 21, "another batch follows")
        if done.returncode and after != before:
            return f"ledger-3 is {state}, and `restore` left only {after} on the roster and failed: {done.stderr.strip()[-400:]}"


judge(trial)
