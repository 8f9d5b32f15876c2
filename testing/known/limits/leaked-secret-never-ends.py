#!/usr/bin/env python3
"""Links expire, and issuer/ leaks with the ledger's secret. The exchange changes every key that it can. In the control, only a link leaks."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        must("links", "-c", s.c, "--last", "5seconds")
        copy(s.c / "issuer", s.home / "stolen")
        leaked = must("key", "-c", s.home / "stolen", "alice").stdout.strip()
        s.replace_stolen_signing_key(1)
        saved(s.submit(2, "alice,BTC,7\n"))
        s.level()
        time.sleep(5)
        if not CONTROL:
            leaked = must("key", "-c", s.home / "stolen", "alice").stdout.strip()
        proved = s.prove_with(leaked)
        if "1007" in proved.stdout:
            return "the leaked secret shows a balance from after the change of keys"
        need("expired" in proved.stderr, proved.stderr)


judge(trial)
