#!/usr/bin/env python3
"""On one machine, a volume with the store and `exchange/seen` is put back to a snapshot, and every node's
`data/` is lost. `restore` must not go on from the old store unasked. In the control, only the data is lost."""
from lib import *


def trial():
    with Site() as s:
        for name in s.names:
            copy(s.m / name, s.c / name)
        s.m, elsewhere, s.x = s.c, s.x, s.c

        def save_and_stop(number, rows):
            s.up()
            answer = saved(s.submit(number, rows))
            need(wait(lambda: f"stored up to batch {number}" in s.table(), 60), "the batch was not stored")
            s.level().kill(*s.names)
            return answer

        save_and_stop(1, "alice,BTC,1\n")
        copy(s.c / "store", s.home / "snapshot")
        # No copy keeps a file's times as a snapshot does, so `c/exchange` is left untouched instead.
        s.x = s.c if CONTROL else elsewhere
        first = save_and_stop(2, "alice,BTC,2\n")
        s.x = s.c
        if not CONTROL:
            copy(s.home / "snapshot", s.c / "store")
        for name in s.names:
            shutil.rmtree(s.c / name / "data")

        restored = run("restore", "-c", s.c, "--timeout", 2)
        if restored.returncode != 0:
            need("--absent" in restored.stderr, restored.stderr)
            return None
        s.up()
        second = s.submit(2, "bob,BTC,2\n")
        if second["outcome"] == "saved" and second["root"] != first["root"]:
            return f"batch {second['batch']} has two roots"


judge(trial)
