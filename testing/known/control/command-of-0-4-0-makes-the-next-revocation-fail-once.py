"""Two people are needed, and Ann raises the demand. A `pin` of 0.4.0 (ROOTBOOK_8FFFA523) is refused in that folder. Then she revokes a stolen
auditor with this release. In the control, there is no `pin`."""
import lib
from lib import *


def trial():
    with Site(auditors=4, ledgers=1) as s:
        s.up().stream(1, 1).level()
        people = People(s)
        trust = json.loads((s.c / "trust.json").read_text())
        trust["require"][0]["at_least"] = 4
        (s.home / "edited.json").write_text(json.dumps(trust))
        people.must("ann", "control", "apply", "-c", s.c, s.home / "edited.json")
        if not CONTROL:
            newest, lib.BIN = lib.BIN, os.environ["ROOTBOOK_8FFFA523"]
            need(people.run("ann", "pin", "-c", s.c, "--batch", 1).returncode, "0.4.0 is not refused")
            lib.BIN = newest
        done = people.run("ann", "auditor", "revoke", "-c", s.c, "--name", "auditor-4", "--stolen", "--require", 3)
        if "your edit" in done.stderr:
            return f"nobody has edited trust.json, and the command says: {done.stderr}"
        proposal(done)


judge(trial)
