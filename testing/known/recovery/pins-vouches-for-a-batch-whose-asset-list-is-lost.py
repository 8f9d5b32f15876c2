"""The store loses the asset list of a pinned batch. The nodes are stopped, so that no scrub mends it. Either that batch can be rebuilt,
or `pins` says that it cannot. In the control a part of its snapshot is lost instead, of which `pins` does tell."""

from lib import *


def trial():
    with Site(ledgers=1) as s:
        s.up().stream(1, 5, "--stored")
        must("pin", "-c", s.c, "--batch", 4)
        s.kill(*s.nodes, how=signal.SIGTERM)
        need(next(s.store.glob("kept/snapshots/**/part-*" if CONTROL else "forever/assets/00001"), None), "no such object").unlink()
        rebuilt, pins = run("rebuild", "-c", s.c, "--batch", 4, "--offline"), run("pins", "-c", s.c, "--offline")
        if rebuilt.returncode and not pins.returncode and not ask("pins", "-c", s.c, "--offline")["missing"]:
            return f"`pins` names no loss, and says: {pins.stdout.splitlines()[-1]} But `rebuild` says: {rebuilt.stderr}"


judge(trial)
