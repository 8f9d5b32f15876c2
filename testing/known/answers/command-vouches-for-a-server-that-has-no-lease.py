"""A proof server is cut off while links first begin to expire, and while they are then all ended with 1second. If that command says that
the server now honours no ended link, it must be so. In the control the cut begins between the two commands."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        if not CONTROL:
            s.pause("prover-1")
        must("links", "-c", s.c, "--last", "1day")
        leaked = must("key", "-c", s.c, "alice").stdout.strip()
        if CONTROL:
            need(wait(lambda: "1000" in s.prove_with(leaked).stdout, 20), "the link never worked")
            s.pause("prover-1")
        said = must("links", "-c", s.c, "--last", "1second").stderr
        if "honours no link" not in said:
            return None
        # A pause, and then the end of all else, look to it like a cut.
        s.kill(*(name for name in s.nodes if name != "prover-1"))
        s.store.rename(s.home / "store")
        s.resume("prover-1")
        time.sleep(3)
        if "1000" in s.prove_with(leaked).stdout:
            return f"the ended link still shows its balance. The command had said: {said}"


judge(trial)
