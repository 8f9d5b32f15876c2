"""Under 0.4.0 (ROOTBOOK_8FFFA523) a group's cosignature is demanded, and later another auditor takes that group's seat. Then this release
makes any record, here by `links`. In the control, 0.4.0 makes it."""
import lib
from lib import *


def apply(s, edit):
    trust = json.loads((s.c / "trust.json").read_text())
    edit(trust)
    (s.home / "edited.json").write_text(json.dumps(trust))
    must("control", "apply", "-c", s.c, s.home / "edited.json")


def demand_a_maker(trust):
    trust["auditors"][1]["groups"] = ["makers"]
    trust["require"].append({"at_least": 1, "group": "makers"})


def change_the_maker(trust):
    trust["auditors"][1]["groups"].remove("makers")
    trust["auditors"][2]["groups"].append("makers")


def trial():
    newest, lib.BIN = lib.BIN, os.environ["ROOTBOOK_8FFFA523"]
    with Site(auditors=3, ledgers=1) as s:
        s.up().stream(1, 1).level()
        apply(s, demand_a_maker)
        s.pause("auditor-3")  # Otherwise it only has to be the slowest.
        s.stream(2, 2)
        need(s.has_receipt(2, 20), "no receipt")
        receipt = s.home / "receipt.json"
        receipt.write_text(s.prove(2).stdout)
        s.resume("auditor-3")
        s.stream(3, 3).level()
        apply(s, change_the_maker)
        must("verify", receipt, "--trust", s.c)
        if not CONTROL:
            lib.BIN = newest
            s.kill(*s.nodes)
            s.up()
        must("links", "-c", s.c, "--last", "1hour")
        if (done := run("verify", receipt, "--trust", s.c)).returncode:
            return f"a receipt of batch 2 verified, and after `links` fails under trust.json with earlier-trust/: {done.stderr.split('does not hold:')[-1]}"


judge(trial)
