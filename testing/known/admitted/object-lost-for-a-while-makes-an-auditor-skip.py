"""The only auditor stops at batch 105, and loses its segments. The store lacks the fronts of batches 65 to 128 until the auditor is level again,
or for a minute. It has every delta. In the control nothing is missing."""
from lib import *


def trial():
    with Site(ledgers=1) as s:
        s.set("ledger-1", "fold_cycle_batches = 10", "settings.replica.store")
        s.up().stream(1, 105).level().kill("auditor-1", how=signal.SIGTERM)
        s.stream(106, 305, "--stored")
        need(wait((s.store / "recent/small-blocks" / number(193) / "manifest").exists, 60), "nothing was packed")
        # These are packed, and this saves the wait for the sweep.
        for batch in range(1, 129):
            (s.store / "recent/batches" / number(batch)).unlink(missing_ok=True)
        fronts = s.store / "kept/fronts" / number(65)
        CONTROL or fronts.rename(s.home / "lost")
        shutil.rmtree(s.m / "auditor-1/data/segments")
        s.start("auditor-1")
        wait(lambda: s.status()["auditor-1"].get("batch") == 305, 60)
        CONTROL or (s.home / "lost").rename(fronts)
        need(wait(lambda: s.prove(305).returncode == 0, 60), "it does not cosign")
        if not wait(lambda: s.prove(110).returncode == 0, 70):
            return f"the store is whole again, and batch 110 was skipped: {s.prove(110).stderr}"


judge(trial)
