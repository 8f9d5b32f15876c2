"""The store is emptied, and every disk in the cluster folder goes back to genesis. Two ledger nodes on other machines keep theirs.
The operator runs `anchor found --lost`. In the control no disk goes back."""
from lib import *


def trial():
    with Site() as s:
        at_hand = "ledger-1", "relay-1"
        copy(s.m, s.home / "genesis")
        s.up().stream(1, 3, "--stored").level().kill(*s.nodes, how=signal.SIGTERM)
        shutil.copy(s.x / "exchange/seen", s.c / "exchange")
        shutil.rmtree(s.store)
        for name in at_hand:
            if not CONTROL:
                copy(s.home / "genesis" / name / "data", s.m / name / "data")
            (s.m / name / "data").rename(s.c / name / "data")
        must("anchor", "found", "-c", s.c, "--lost")
        for name in at_hand:
            (s.c / name / "data").rename(s.m / name / "data")
        s.copy_settings()
        s.start(*s.names)
        # A relay at genesis is no witness, so the start would wait for it.
        need(CONTROL or wait(lambda: run("dismiss", "-c", s.c, "relay-1").returncode == 0, 45), "the relay was not dismissed")
        saved(s.submit(4, "--timeout", 60))
        if not wait(lambda: ask("status", "-c", s.c).get("stored") == 4, 60 if CONTROL else 20):
            return f"`anchor found --lost` exited 0, and 20 s after the next batch it is not stored: {s.status()['ledger-1'].get('detail')}"


judge(trial)
