"""A retention that was too short is undone by `restore` from a backup. Both copies of the policy's newest edition are then damaged, and the
ledger is restored from its store. In the control only one copy is damaged."""
import re

from lib import *


def trial():
    with Site(ledgers=1, apart=False) as s:
        backup = s.home / "backup"
        s.up().stream(1, 200, "--stored")
        must("backup", "-c", s.c, backup)
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        need(wait(lambda: s.floor() >= 100, 60), "nothing expires")
        must("retention", "-c", s.c, "--keep", "7years")
        s.kill("ledger-1")
        must("restore", "-c", s.c, backup)
        s.copy_out()
        need(s.up().floor() == 0, "the history did not come back")
        s.kill("ledger-1")
        for path in sorted((s.store / "forever/policy/000000/000").iterdir())[-1 if CONTROL else -2:]:
            flip(path, 100)
        said = must("restore", "-c", s.c).stderr
        s.copy_out()
        if (floor := s.up().floor()) and not re.search(r"batch(es)? 0|backup", said):
            return f"batches 0 to {floor - 1} are no longer kept, and `restore` said only: {said}"


judge(trial)
