#!/usr/bin/env python3
"""A9: each UTC day's last batch stays pinned.

A slow ledger (a batch every hour, by --closed-at) whose batches change most balances. The proof server has a
disk of 552 MiB (512 are pins.leave_free_bytes), and default settings. A pin takes 0.5 MiB.
With --control the batches are a second apart, all but the last, so that the relay's deltas are trusted to be enough."""
from lib import *
own_mounts()
N, BATCHES = 10_000, 120


def test():
    start = (time.time() // DAY - 9) * DAY + 600
    books = "account,asset,balance\n" + "".join(f"u{n},BTC,1000\n" for n in range(N))
    rows = "".join(f"u{n},BTC,1\n" for n in range(N))
    with Cluster("--slice-bits", 2, "--closed-at", stamp(start), books=books) as c, SmallDisk(c, "prover-1", 552) as disk:
        c.up()
        for n in range(1, BATCHES + 1):
            c.submit(rows, at=start + n * (1 if CONTROL else 3600))
        need(c.level(), c.brief())
        time.sleep(15)
        mib = lambda name: round(sum(f.stat().st_size for f in (disk.path / name).glob("*")) / 2**20, 1)
        day_end = c.last
        c.submit(at=start + (1 if CONTROL else 6) * DAY - 300)
        has = lambda: any(p["batch"] == day_end and p["copies"] for p in c.pins()["pins"])
        is_pinned = wait(has, 30, 1)
        ordered = c.ask("pin", "--batch", c.last)
        use = {name: mib(name) for name in ("deltas", "pins", "segments")}
        print(use, c.brief(), c.ask("pins").stdout, said(ordered), sep="\n")
        if not is_pinned:
            need("more free" in c.ask("pins").stdout + c.brief(), "not for want of room")
            return f"the day's last batch, {day_end}, is not pinned; MiB in use: {use}"


judge(test)
