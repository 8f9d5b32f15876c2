"""Three founders, of which a receipt needs two. Two of them lose their disks at batch 3, and start empty at batch 403.
With --late they never ran before, which takes no fault. With --control they keep their disks."""

from lib import *


def trial():
    with Site(ledgers=1, auditors=3) as s:
        s.set("ledger-1", "fold_cycle_batches = 10", "settings.replica.store")
        two, is_late = ("auditor-2", "auditor-3"), "--late" in sys.argv
        s.start(*(name for name in s.names if not (is_late and name in two)))
        s.level().stream(1, 3).level(), time.sleep(2), s.kill(*two)
        for name in () if CONTROL or is_late else two:
            shutil.rmtree(s.m / name / "data")
        s.stream(4, 403, "--stored"), time.sleep(8), s.up()
        need(wait(lambda: s.prove(403).returncode == 0, 30), "they do not cosign")
        if not wait(lambda: s.prove(4).returncode == 0, 70):
            return f"every node is ready, but: {s.prove(4).stderr}"


judge(trial)
