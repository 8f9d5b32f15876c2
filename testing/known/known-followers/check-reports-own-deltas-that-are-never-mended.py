#!/usr/bin/env python3
"""O7: damage is mended from peers. `check` says "A node repairs itself from its peers when it runs".

One bit flips in the oldest file of a proof server's data/deltas/. It then runs for 30 s beside a sound ledger.
With --control the bit flips in the newest file."""
from lib import *


def test():
    with Cluster("--slice-bits", 2) as c:
        c.set("relay", archive__keep_ms=1000), c.set("prover", replica__store__fold_cycle_batches=20)
        c.up()
        for _ in range(150):
            c.submit("".join(f"u{n},BTC,1\n" for n in range(40)))
        time.sleep(12)
        c.stop("prover-1")
        files = need(sorted((c.dir / "prover-1/data/deltas").glob("*.batch")), "no own deltas")
        file = files[-1 if CONTROL else 0]
        data = bytearray(file.read_bytes())
        data[-3] ^= 1
        file.write_bytes(data)
        need(run("check", c.dir / "prover-1").returncode == 1, "check finds nothing")
        c.up()
        time.sleep(30)
        c.stop("prover-1")
        if (done := run("check", c.dir / "prover-1")).returncode:
            return said(done)


judge(test)
