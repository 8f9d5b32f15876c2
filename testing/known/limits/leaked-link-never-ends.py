#!/usr/bin/env python3
"""Alice's proof key leaks, and the exchange changes every key that it can. In the control, the thief has Bob's instead."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        leaked = json.loads(must("key", "-c", s.c, "bob" if CONTROL else "alice", "--json").stdout)["proof_key"]
        s.replace_stolen_signing_key(1)
        saved(s.submit(2, "alice,BTC,7\n"))
        s.level()
        if "1007" in s.prove_with(leaked).stdout:
            return "the leaked key shows a balance from after the change of keys"


judge(trial)
