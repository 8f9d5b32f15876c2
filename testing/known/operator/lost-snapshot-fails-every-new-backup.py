"""One bit flips in the store's only snapshot, which no backup has, and a ledger node makes up for it with a later one. In the control no
bit flips."""
from lib import *


def trial():
    with Site(ledgers=1) as s:
        s.set("ledger-1", "scrub_pause_ms = 2000", "settings.keeper")
        s.up().stream(1, 200, "--stored")
        if not CONTROL:
            flip(s.store / "kept/snapshots" / number(0) / "part-000000")
            need(wait(lambda: len(list((s.store / "kept/snapshots").rglob("manifest"))) > 1, 60), "no node made up for it")
        runs = [run("backup", "-c", s.c, s.home / "backup") for _ in range(2)]
        if runs[1].returncode:
            return f"nothing can mend the snapshot or give it up, and each run fails until it expires: {runs[1].stderr}"


judge(trial)
