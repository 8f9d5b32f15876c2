#!/usr/bin/env python3
"""Each of a relay's two notes of its retention is cut in mid-line, and all nodes restart. In the control, one is.

The relay cannot tell whether its `node.toml` has lost a line, so it does not start, and the ledger waits for it."""
from lib import *


def trial():
    with Site() as s:
        s.set(["relay-1"], "[settings.archive]\nkeep_ms = 9_000_000_000")
        s.up()
        saved(s.put(1, "alice,BTC,1\n", 0))
        s.level(batch=1).until_marked()
        s.kill(*s.nodes)
        for name in ["retention.toml"] if CONTROL else ["retention.toml", "retention.copy"]:
            note = s.m / "relay-1/data" / name
            note.write_bytes(note.read_bytes()[:10])
        s.start(*s.names)
        if not wait(lambda: s.status().get("relay-1", {}).get("state") == "ready", 30):
            need("data/retention.*" in s.log("relay-1"), "the relay is slow for another reason")
            return f"the relay does not start: {s.log('relay-1').splitlines()[-1]}\n{s.table()}"
        saved(s.put(2, "alice,BTC,1\n", 1))


judge(trial)
