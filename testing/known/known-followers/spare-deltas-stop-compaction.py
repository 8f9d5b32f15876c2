#!/usr/bin/env python3
"""A slow ledger, and a proof server whose pins.leave_free_bytes is less than two slices (256 KiB here; the default is, from
5 million entries a slice). Its disk has 20 MiB, and its tree takes 2. With --control the batches are a second apart."""
from lib import *
own_mounts()
N = 40_000


def test():
    start = time.time() - 30 * DAY
    books = "account,asset,balance\n" + "".join(f"u{n},BTC,1000\n" for n in range(N))
    rows = "".join(f"u{n},BTC,1\n" for n in range(5000))
    with Cluster("--slice-bits", 2, "--closed-at", stamp(start), books=books, auditors=0) as c, SmallDisk(c, "prover-1", 20) as disk:
        c.set("prover", pins__leave_free_bytes=256 << 10, pins__every_ms=0, replica__store__fold_cycle_batches=20)  # Only sooner.
        c.up()
        for n in range(1, 241):
            c.submit(rows, at=start + n * (1 if CONTROL else 3600))
        need(c.level(), c.brief())
        time.sleep(20)
        use = {f.name: sum(g.stat().st_size for g in f.glob("*")) >> 10 for f in disk.path.iterdir() if f.is_dir()}
        own = sorted(f.name for f in (disk.path / "deltas").glob("*"))
        print(use, own[:1], own[-1:], sorted(os.listdir(disk.path / "segments")), c.brief(), c.log("prover-1")[-900:], sep="\n")
        if own and int(own[0][:12]) < 60:
            return f"at batch 240 its oldest segment is still that of {own[0]}; KiB in use: {use}"


judge(test)
