"""A pinned batch is unpinned by mistake while the retention still keeps it, and the operator restores from a backup that has the pin.
Then the batch's time runs out. In the control it runs out before the restore."""
from lib import *


def expire(s):
    must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
    need(wait(lambda: s.floor() == 100, 60), "nothing expired")


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, backup = s.c, s.home / "backup"
        s.up().stream(1, 200, "--stored")
        must("pin", "-c", s.c, "--batch", 7, "--keep", "10years")
        if CONTROL:
            expire(s)
        must("backup", "-c", s.c, backup)
        must("unpin", "-c", s.c, "--batch", 7)
        s.kill(*s.ledgers)
        restored = must("restore", "-c", s.c, backup)
        s.up()
        pins = ask("pins", "-c", s.c)["pins"]
        expire(s)
        if (rebuilt := run("rebuild", "-c", s.c, "--batch", 7, "--offline")).returncode:
            return f"`restore` exits 0 with the warnings {restored.stderr!r} and the pins {pins}, and then: {rebuilt.stderr}"


judge(trial)
