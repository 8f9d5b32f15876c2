"""Two people are needed. Ann revokes a stolen auditor and lowers the demand. Bo signs with the `rootbook` of 0.4.0 (ROOTBOOK_8FFFA523).
In the control, he has this release. A refusal is right too."""
import lib
from lib import *


def trial():
    with Site(auditors=3, ledgers=1) as s:
        s.up().stream(1, 1).level()
        people = People(s)
        proposed = proposal(people.run("ann", "auditor", "revoke", "-c", s.c, "--name", "auditor-3", "--stolen", "--require", 1))
        if not CONTROL:
            lib.BIN = os.environ["ROOTBOOK_8FFFA523"]
        done = people.run("bo", "control", "sign", "-c", s.c, proposed)
        trust = json.loads((s.c / "trust.json").read_text())
        if trust["require"][0]["at_least"] == 1 and "last_batch" not in trust["auditors"][2]:
            return f"`control sign` exits {done.returncode}, the demand is down to 1, and the stolen key counts for every batch to come"


judge(trial)
