"""`control apply` demands a group whose auditor did not cosign an earlier receipt. In the control it raises the general demand,
which that receipt does not meet either."""
from libcontrol import *


def trial():
    with Far(ledgers=1, auditors=3) as s:
        s.up().kill("auditor-3")
        saved(s.submit(1))
        receipt = need(s.receipt(1), "no receipt")
        must("verify", receipt, "--trust", s.c)
        trust, edited = json.loads((s.c / "trust.json").read_text()), s.home / "edited.json"
        if CONTROL:
            trust["require"][0]["at_least"] = 3
        else:
            trust["auditors"][2]["groups"] = ["regulators"]
            trust["require"].append({"at_least": 1, "group": "regulators"})
        edited.write_text(json.dumps(trust))
        must("control", "apply", "-c", s.c, edited)
        if (done := run("verify", receipt, "--trust", s.c)).returncode:
            return f"no published file passes the receipt: {done.stderr.splitlines()[-1]}"


judge(trial)
