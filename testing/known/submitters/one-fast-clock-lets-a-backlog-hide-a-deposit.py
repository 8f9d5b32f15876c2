"""`most_in` is 500. The connector starts on a backlog: a deposit of 5,000 by mistake, and over the next four minutes 48 withdrawals
of 100. Just before them is one event from a producer whose clock is five minutes fast. In the control that clock is right."""
from topic import *


def trial():
    with Site() as s:
        topic = Topic(s.init().up())
        must("limits", "-c", s.c, "--set", "-", input="asset,most_in,most_out\nBTC,500,500\n")
        first = time.time() - 600
        topic.send(("small", "u0", 1, first - 5 + (0 if CONTROL else 300)), ("wrong-unit", "u1", 5000, first))
        topic.send(*((f"withdrawal-{n}", f"u{n + 1}", -100, first + 5 * n) for n in range(1, 49)))
        topic.connect("connector")
        need(wait(lambda: "waits:" in s.log("connector") or topic.balance("u1") != "1000", 60), "the connector did not reach the deposit")
        if topic.balance("u1") != "1000":
            return "a deposit of ten times the limit was signed with no approval, since minutes of withdrawals shared its batch"


judge(trial)
