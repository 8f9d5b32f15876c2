"""A pinned batch that the retention still keeps is unpinned by mistake. The hourly backup runs, with no `--drop-older`, and the operator
then restores from it. In the control no backup runs in between."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, backup = s.c, s.home / "backup"
        is_pinned = lambda: any(pin["batch"] == 7 for pin in ask("pins", "-c", s.c)["pins"])
        s.up().stream(1, 10, "--stored")
        must("pin", "-c", s.c, "--batch", 7, "--keep", "10years")
        need(is_pinned(), "it is not pinned")
        must("backup", "-c", s.c, backup)
        must("unpin", "-c", s.c, "--batch", 7)
        warnings = "" if CONTROL else must("backup", "-c", s.c, backup).stderr
        s.kill(*s.nodes)
        warnings += must("restore", "-c", s.c, backup).stderr
        s.up()
        if not wait(is_pinned, 10):
            return f"the pin is not back, and the warnings were {warnings!r}"


judge(trial)
