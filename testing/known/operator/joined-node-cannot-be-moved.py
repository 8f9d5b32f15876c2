"""`move` names a ledger node whose folder is not in `c`, as after `join`. In the control, `c` has a copy of it."""
from libcontrol import *


def trial():
    with (Site if CONTROL else Far)() as s:
        s.up().kill("ledger-2")
        if (done := run("move", "-c", s.c, "ledger-2", "--to", f"127.0.0.1:{SPARE_PORT}")).returncode:
            return f"it cannot be moved: {done.stderr}"


judge(trial)
