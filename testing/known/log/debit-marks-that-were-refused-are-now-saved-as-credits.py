"""A row of 5 with a spare column that calls it a debit. 8fffa523 refused `type` = `D.`, `(D)` and `WithDrawal`, and took the rest.
None may be saved as a credit. With --control the columns are `type` = `D` and `order_side` = `sell`."""

from lib import *

CASES = "type=D order_side=sell" if CONTROL else "type=D. type=(D) type=WithDrawal side_name=sell direction_name=out cancelled_by_user=true"


def trial():
    with Site(ledgers=1) as site:
        site.up()
        taken = []
        for case in CASES.split():
            name, value = case.split("=")
            done = run("submit", "-c", site.x, "-", "--id", len(taken) + 1, input=f"account,asset,change,{name}\nalice,BTC,5,{value}\n")
            if done.returncode == 0:
                taken.append(case)
            else:
                need("column" in done.stdout + done.stderr, done.stderr)
        return taken and f"saved as credits: {', '.join(taken)}"


judge(trial)
