#!/usr/bin/env python3
"""A proof server restarts on segments of batch 0, whose snapshot's manifest the store has lost. In the control, only a part is lost."""
from lib import *

FORGETFUL = """
[settings]
checkpoint_ms = 20
log_kept_entries = 2
replica.store = { retained_versions = 3, fold_cycle_batches = 2 }
feed.archive.keep_bytes = 1
"""


def trial():
    os.environ["ROOTBOOK_SHORT_WINDOWS"] = "1"
    with Site("--ledgers", 1) as s:
        with (s.m / "relay-1/node.toml").open("a") as config:
            config.write("[settings]\narchive.keep_bytes = 1\n")
        with (s.m / "ledger-1/node.toml").open("a") as config:
            config.write(FORGETFUL)
        s.up()
        for number in range(1, 11):
            saved(s.submit(number, "alice,BTC,1\n"))
            s.level()
        need(wait(lambda: not (s.m / "ledger-1/data/archive/000000000000.batch").exists(), 30), "the ledger node keeps batch 0")
        s.kill(*s.names)
        (s.c / "store/kept/snapshots/000000/000/000" / ("part-000000" if CONTROL else "manifest")).unlink()
        s.start(*s.names)
        if not wait(lambda: s.status().get("prover-1", {}).get("state") == "ready", 40):
            return "the proof server waits, though it could download a later batch"


judge(trial)
