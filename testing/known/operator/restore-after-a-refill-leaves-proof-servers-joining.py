"""The store is lost while the ledger's segments are at the 100th newest batch, so `anchor found --lost` refills just the latest 100.
After the `restore` that follows, the proof server holds 99 roots and is not ready. In the control there is no such `restore`."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x = s.c
        s.up().stream(1, 10, "--stored").level()
        must("backup", "-c", s.c, s.home / "backup")
        s.stream(11, 300, "--stored").level()
        # Compaction puts the segments there only now and then, and a restore does so for certain.
        s.kill("ledger-1")
        shutil.rmtree(s.c / "ledger-1/data")
        must("restore", "-c", s.c)
        s.up().kill("ledger-1", "relay-1", "prover-1")
        for lost in s.store, s.c / "relay-1/data", s.c / "prover-1/data":
            shutil.rmtree(lost)
        found = must("anchor", "found", "-c", s.c, "--lost").stdout
        need("every batch from 201 on" in found, found)
        if not CONTROL:
            must("restore", "-c", s.c, s.home / "backup", "--absent", "relay-1,prover-1")
        s.start("ledger-1", "relay-1", "prover-1")
        time.sleep(4)
        run("dismiss", "-c", s.c, "relay-1,prover-1")
        s.level(["ledger-1", "relay-1"])
        if not wait(lambda: s.status()["prover-1"]["state"] == "ready", 30):
            return f"the proof server is not ready after 30 s: {s.status()['prover-1']['detail']}"


judge(trial)
