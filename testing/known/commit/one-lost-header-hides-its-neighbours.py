#!/usr/bin/env python3
"""An emptied ledger node is `ready` only once it has every header that its peers have.

The header of batch 5 is damaged on all three nodes, and one disk is then emptied. `--control` damages none.
"""
from lib import *

BATCHES = 1000


def test():
    with Cluster("account,asset,balance\nu0,BTC,1000\n", "--slice-bits", 1, relays=0) as c:
        for name in c.ledgers:  # So that old deltas, which also hold their headers, expire soon.
            c.set(name, "[settings.feed.archive]\nkeep_ms = 1000\n[settings.replica.store]\nfold_cycle_batches = 4")
        c.up()
        lines = "".join(f'{{"open": {id}}}\n{{"account": "u{id}", "asset": "BTC", "change": "1"}}\n{{"close": {id}, "rows": 1}}\n' for id in range(1, BATCHES + 1))
        need(run("stream", "-c", c.dir, "--after", 0, input=lines).returncode == 0, "the batches were not saved")
        last = BATCHES
        while any((c.dir / name / f"data/archive/{100:012}.batch").exists() for name in c.ledgers):
            last += 1
            need(last < BATCHES + 90 and c.submit(last)["outcome"] == "saved", "old deltas do not expire")
            time.sleep(0.8)
        need(wait(lambda: all(c.status(name).get("archived") == last for name in c.ledgers), 30), "the archives are behind")
        for name in c.ledgers:
            c.kill(name)
        for name in [] if CONTROL else c.ledgers:
            file = c.dir / name / f"data/archive/{0:012}.headers"
            slots = bytearray(file.read_bytes())
            slots[5 * (len(slots) // (last + 1)) + 20] ^= 1
            file.write_bytes(slots)
        c.up()
        emptied, peer = c.ledgers[:2]
        c.kill(emptied)
        shutil.rmtree(c.dir / emptied / "data")
        c.up()
        time.sleep(5)
        has = lambda name: [batch for batch in (1, 4, 6, 50, 90) if c.call(name, "GET", f"/v1/headers?from={batch}&count=1")[0] == 200]
        need(len(has(peer)) == 5, "the peer lacks headers too")
        return has(emptied) == has(peer), f"{emptied} is ready with the headers {has(emptied)} of {has(peer)}"


verdict(test)
