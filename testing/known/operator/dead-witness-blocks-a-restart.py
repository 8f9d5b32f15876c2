"""The default store. All nodes are killed, and all come back but one of two proof servers. Nobody runs `dismiss`. In the control it comes
back too."""
from lib import *


def trial():
    with Site(provers=2) as s:
        s.up().stream(1, 3, "--stored").level().kill(*s.nodes)
        s.start(*(name for name in s.names if CONTROL or name != "prover-2"))
        if s.submit(4, "--timeout", 60 if CONTROL else 25)["outcome"] != "saved":
            detail = s.status()["ledger-1"]["detail"]
            need("prover-2" in detail, f"it waits for something else: {detail}")
            return f"every ledger node runs, and for 25 s no batch is saved: {detail}"


judge(trial)
