"""A pin is confirmed while the third ledger node is paused, and the store then goes back to just before. One of the two nodes that saved the pin
stays down, and the other's disk goes back too. The anchor is in etcd. In the control that one only restarts."""
from lib import *


def trial():
    with Site(etcd=True) as s:
        s.up().stream(1, 20, "--stored")
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        time.sleep(5)
        s.pause(*s.ledgers)
        copy(s.store, s.home / "snapshot")
        copy(s.m / "ledger-2", s.home / "old-disk")
        s.resume("ledger-1", "ledger-2")
        need(wait(lambda: run("pin", "-c", s.c, "--batch", 7, "--keep", "10years").returncode == 0, 60), "no pin was confirmed")
        s.kill("ledger-1", "ledger-2")
        copy(s.home / "snapshot", s.store)
        if not CONTROL:
            copy(s.home / "old-disk", s.m / "ledger-2")
        s.resume("ledger-3")
        s.start("ledger-2")
        s.level().stream(21, 220, "--stored")
        need(wait(lambda: s.floor() > 7, 45) or not CONTROL, "nothing expired")
        if wait(lambda: "no longer kept" in s.prove(7).stderr, 10):
            return f"batch 7 was pinned for ten years, and now: {s.prove(7).stderr}"
        need(wait(lambda: s.prove(7).returncode == 0, 70), "batch 7 has no receipt")


judge(trial)
