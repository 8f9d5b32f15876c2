"""The store's volume is away, and the operator gives it up for another. It comes back, and a machine with the old store.toml goes on with
`backup --offline`, while no ledger node answers. In the control the volume is there during the move."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, backup, old = s.c, s.home / "backup", s.home / "old"
        first, away = s.home / "first", s.home / "away"
        must("anchor", "found", "-c", s.c, "--store", first)
        copy(s.c, old)
        s.up().stream(1, 10, "--stored")
        must("backup", "-c", old, backup, "--offline")
        s.kill(*s.nodes)
        if not CONTROL:
            first.rename(away)
        must("anchor", "found", "-c", s.c, "--store", s.home / "second", *(() if CONTROL else ("--lost", "--gone", first)))
        if not CONTROL:
            away.rename(first)
        s.up().stream(11, 30, "--stored").kill(*s.ledgers)
        if (done := run("backup", "-c", old, backup, "--offline")).returncode == 0:
            return f"batch 30 is stored, and the backup exits 0: {done.stdout}"


judge(trial)
