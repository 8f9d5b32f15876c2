#!/usr/bin/env python3
"""A proof server is cut off from every member and from the store while `links --last` ends all links. In the control, it is not."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        leaked = must("key", "-c", s.c, "alice").stdout.strip()
        need(wait(lambda: "1000" in s.prove_with(leaked).stdout, 20), "the link never worked")
        # A pause, and then the end of all else, look to it like a cut.
        if not CONTROL:
            s.pause("prover-1")
        must("links", "-c", s.c, "--last", "5seconds")
        s.kill(*(name for name in s.nodes if name != "prover-1"))
        s.store.rename(s.home / "store")
        s.resume("prover-1")
        if wait(lambda: "no token" in s.prove_with(leaked).stderr, 30):
            return None
        proved = s.prove_with(leaked)
        need("1000" in proved.stdout, proved.stderr)
        return "an ended link still shows its balance after half a minute"


judge(trial)
