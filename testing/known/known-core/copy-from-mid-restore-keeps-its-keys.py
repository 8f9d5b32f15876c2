#!/usr/bin/env python3
"""The cluster folder was copied during a restore's last round, so it has `.restoring/keys`. A later restore from it takes itself for
the first, and gives out the keys of the ledger that it should shut out. In the control the copy is from after the first restore."""
from lib import *


def trial():
    with Site() as s:
        def restore():
            s.wipe(*s.ledgers)
            done = s.restore()
            need(done.returncode == 0, f"restore: {done.stdout}")
            s.copy_out(*s.ledgers)
            s.up()
            return [(s.m / name / "key.pem").read_text() for name in s.ledgers]

        s.up()
        saved(s.submit(1, "alice,BTC,1\n"))
        must("backup", "-c", s.c, s.home / "backup")
        first = restore()
        if not CONTROL:
            keys = s.c / ".restoring/keys"
            keys.mkdir(parents=True)
            for name in (*s.ledgers, "exchange"):
                shutil.copy(s.c / name / "key.pem", keys / name)
        if restore() == first:
            return "the ledger nodes have the same keys as before the second restore"


judge(trial)
