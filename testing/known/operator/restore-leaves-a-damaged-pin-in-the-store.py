"""One bit flips in the store's snapshot of an old pin, and the operator restores from a backup that has it sound. In the control the
snapshot is lost instead."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, backup = s.c, s.home / "backup"
        s.up().stream(1, 200, "--stored")
        must("pin", "-c", s.c, "--batch", 7, "--keep", "10years")
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        need(wait(lambda: s.floor() == 100, 60), "nothing expired")
        must("backup", "-c", s.c, backup)
        s.kill(*s.nodes)
        snapshot = s.store / "kept/snapshots" / number(7)
        if CONTROL:
            shutil.rmtree(snapshot)
        else:
            flip(snapshot / "part-000000")
        restored = must("restore", "-c", s.c, backup)
        s.up()
        if (rebuilt := run("rebuild", "-c", s.c, "--batch", 7)).returncode:
            return f"`restore` exits 0 with the warnings {restored.stderr!r}, and then: {rebuilt.stderr}"


judge(trial)
