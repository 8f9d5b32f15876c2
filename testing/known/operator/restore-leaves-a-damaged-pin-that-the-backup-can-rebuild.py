"""A backup is made while the retention still keeps a pinned batch. The batch's time runs out, so it gets a snapshot of its own, in which
one bit flips. The operator restores from the backup. In the control no bit flips. With --lost the snapshot is lost instead."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, backup = s.c, s.home / "backup"
        s.up()
        must("retention", "-c", s.c, "--keep", "15s", "--drop-older")
        s.stream(1, 200, "--stored")
        must("pin", "-c", s.c, "--batch", 7, "--keep", "10years")
        must("backup", "-c", s.c, backup)
        need(s.floor() == 0, "it expired before the backup")
        need(wait(lambda: s.floor() == 100, 60), "nothing expired")
        s.kill(*s.nodes)
        snapshot = s.store / "kept/snapshots" / number(7)
        if "--lost" in sys.argv:
            shutil.rmtree(snapshot)
        elif not CONTROL:
            flip(snapshot / "part-000000")
        restored = must("restore", "-c", s.c, backup)
        s.up()
        if (rebuilt := run("rebuild", "-c", s.c, "--batch", 7)).returncode:
            return f"`restore` exits 0 with the warnings {restored.stderr!r}, and then: {rebuilt.stderr}"


judge(trial)
