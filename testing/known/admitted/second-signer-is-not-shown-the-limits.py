"""It takes two people to loosen a limit. One proposes to raise `most_in` from 500 to 620,000, and the other asks what she would sign.
In the control the proposal is to cut the retention to 62 days."""
from lib import *


def trial():
    with Site(ledgers=1) as s:
        s.up()
        must("limits", "-c", s.c, "--set", "-", input="asset,most_in\nBTC,500\n")
        ann, bo = (ask("control", "keygen", s.home / f"{name}.pem")["key"] for name in ("ann", "bo"))
        must("control", "signers", "-c", s.c, "--add", f"ann={ann}", "--add", f"bo={bo}", "--need", 2)
        os.environ["ROOTBOOK_SIGNER"] = str(s.home / "ann.pem")
        if CONTROL:
            proposing = run("retention", "-c", s.c, "--keep", "62days")
        else:
            proposing = run("limits", "-c", s.c, "--set", "-", input="asset,most_in\nBTC,620000\n")
        proposal = need(next(s.c.glob("proposal-*.json"), None), proposing.stderr)
        shown = must("control", "sign", "-c", s.c, proposal, "--show").stdout
        if ("62 days" if CONTROL else "620000") not in shown.replace(",", ""):
            return f"she is told neither the asset nor the amount: {shown}"


judge(trial)
