"""The store loses the manifest of the first snapshot, whose batch has left the nodes' caches, which are made small for that. A proof server
then joins with an empty disk. In the control nothing is lost."""
from lib import *


def trial():
    with Site(ledgers=1) as s:
        s.set("relay-1", "archive.keep_bytes = 1")
        for line in ("feed.archive.keep_bytes = 1", "checkpoint_ms = 20", "log_kept_entries = 2",
                     "replica.store = { retained_versions = 3, fold_cycle_batches = 2 }"):
            s.set("ledger-1", line)
        s.variables["ledger-1"] = {"ROOTBOOK_SHORT_WINDOWS": "1"}
        s.up()
        for id in range(1, 11):
            s.stream(id, id, "--stored").level()
        need(wait(lambda: not (s.m / "ledger-1/data/archive/000000000000.batch").exists(), 30), "the ledger node keeps batch 0")
        s.kill("prover-1", "relay-1")
        CONTROL or (s.store / "kept/snapshots" / number(0) / "manifest").unlink()
        shutil.rmtree(s.m / "prover-1/data")
        s.start("relay-1", "prover-1")
        s.stream(11, 15)
        if not wait(lambda: s.status()["prover-1"]["state"] == "ready", 60):
            return f"60 s later the proof server is not ready: {s.status()['prover-1'].get('detail')}"


judge(trial)
