"""One bit flips in the operator's copy of an early control record, which every server has whole. In the control none does."""
from libcontrol import *


def trial():
    with Far(ledgers=1) as s:
        s.up()
        for verb in "remove", "add":
            must("desk", verb, "-c", s.c)
        if not CONTROL:
            flip(s.c / "exchange/control-1.json", 200)
        done = run("control", "log", "-c", s.c, "--json")
        if done.returncode == 0 and (listed := len(json.loads(done.stdout)["records"])) != 3:
            return f"it lists {listed} of 3 records, and exits 0"


judge(trial)
