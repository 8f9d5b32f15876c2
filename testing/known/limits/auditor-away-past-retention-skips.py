#!/usr/bin/env python3
"""The auditor is away for longer than any server keeps deltas. In the control, they keep the default eight days."""
from lib import *


def trial():
    with Site() as s:
        if not CONTROL:
            s.set(s.ledgers, "[settings.feed.archive]\nkeep_ms = 1000\n[settings.replica.store]\nfold_cycle_batches = 10")
            s.set(["relay-1"], "[settings.archive]\nkeep_ms = 1000")
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).kill("auditor-1")
        is_kept = lambda: any((s.m / name / "data/archive/000000000002.batch").exists() for name in s.nodes)
        last = 1
        while last < 160 or (is_kept() and not CONTROL):
            last += 1
            need(last < 400, "batch 2 never expired")
            saved(s.put(last, "alice,BTC,1\n", last - 1))
            time.sleep(0.2 * (last > 160))
        s.start("auditor-1")
        s.level(batch=last)
        receipt = wait(lambda: run("prove", "alice", "BTC", "-c", s.c).stdout, 30)
        cosignature = bytes.fromhex(json.loads(need(receipt, "no receipt"))["cosignatures"][0])
        since = int.from_bytes(cosignature[47:55], "big")
        if since > 1:
            return f"the auditor never replayed batches 2 to {since}"


judge(trial)
