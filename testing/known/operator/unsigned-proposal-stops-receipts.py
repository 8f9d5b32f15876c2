"""Two people are needed, and one proposes a new auditor with a higher demand. With --revoke, the proposal is to drop one and
lower the demand. In the control the demand stays."""
from libcontrol import *


def trial():
    with Far(ledgers=1, auditors=2) as s:
        s.up()
        saved(s.submit(1))
        need(s.receipt(1), "no receipt")
        s.require_two()
        change = ["enrol", "--name", "firm", "--key", s.keygen("firm"), "--require", 2 if CONTROL else 3]
        if "--revoke" in sys.argv and not CONTROL:
            change = ["revoke", "--name", "auditor-2", "--require", 1]
        proposed = s.by("ann", "auditor", *change)
        need("takes a second person" in proposed.stderr, proposed.stderr)
        saved(s.submit(2))
        if not s.receipt(2):
            return f"one person's proposal has stopped receipts: {s.prove(2).stderr}"


judge(trial)
