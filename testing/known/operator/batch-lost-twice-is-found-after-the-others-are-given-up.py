"""ledger-3 is down for 200 batches, and then the other two are lost. Batch 10 is lost from both its object and its block.
`restore` should either succeed or refuse with the roster as it was. In the control the block is sound."""
from lib import *


def trial():
    with Site() as s:
        s.up().stream(1, 3, "--stored").level().kill("ledger-3")
        s.stream(4, 200, "--stored")
        block = s.store / "recent/small-blocks" / number(1)
        need(wait((block / "manifest").exists, 90), "no block is made")
        s.stream(201, 201, "--stored").level().kill("ledger-1", "ledger-2")
        (s.store / "recent/batches" / number(10)).unlink()
        for part in () if CONTROL else block.glob("part-*"):
            part.unlink()
        s.start("ledger-3")
        need(wait(lambda: s.status()["ledger-3"]["state"] != "down", 30), "ledger-3 did not start")
        before = s.ledgers
        done = run("restore", "-c", s.c, "--absent", "ledger-1,ledger-2")
        if done.returncode == 0:
            s.copy_out()
            need(saved(s.submit(202, "--timeout", 60))["batch"] == 202, "another batch follows")
        elif s.ledgers != before:
            s.kill("ledger-3")
            advised = run("restore", "-c", s.c, "--absent", ",".join(before))
            return f"it left only {s.ledgers} on the roster, and said: {done.stderr} The advised restore exits {advised.returncode}: {advised.stderr}"


judge(trial)
