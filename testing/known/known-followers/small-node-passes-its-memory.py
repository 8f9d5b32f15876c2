#!/usr/bin/env python3
"""A proof server must stay within `memory_mib`, which by default is all of its share of the machine.

It has 200 MiB, and takes 400 batches of 20,000 changes. In the control it has 2,000 MiB."""
from lib import *

ENTRIES, MEMORY_MIB = 20_000, 2000 if CONTROL else 200


def test():
    rows = "".join(f"u{n},BTC,1\n" for n in range(ENTRIES))
    with Cluster("--slice-bits", 2, books="account,asset,balance\n" + rows) as c:
        c.set("prover", replica__store__memory_mib=MEMORY_MIB)
        c.up()
        for _ in range(400):
            c.submit(rows)
        need(c.level(), c.brief())
        status = Path(f"/proc/{c.nodes['prover-1'].pid}/status").read_text()
        mib = int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10
        if mib > MEMORY_MIB:
            return f"a proof server with memory_mib = {MEMORY_MIB} holds {mib} MiB, page cache not counted"


judge(test)
