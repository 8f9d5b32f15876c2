#!/usr/bin/env python3
"""`check` says that the node repairs the damage when it runs. One bit flips in an auditor's header of 300 batches ago
(with --control, in its newest). After a run, `check` must pass, or not have said that."""
from lib import *


def trial():
    with Site("--slice-bits", 2, ledgers=1, relays=0, provers=1, auditors=1) as s:
        s.up().save(2)
        s.level()
        must("stream", "-c", s.x, "--after", 2, input="".join(f'{{"open":{n}}}\n{{"close":{n},"rows":0}}\n' for n in range(3, 303)))
        s.last, node = 302, s.m / "auditor-1"
        s.level(), time.sleep(1), s.stop("auditor-1")
        must("check", node)
        damaged = bytearray((node / "data/headers/000").read_bytes())
        damaged[-1 if CONTROL else 361 * 2 + 100] ^= 1
        (node / "data/headers/000").write_bytes(damaged)
        said = run("check", node).stdout
        s.start("auditor-1"), s.save(3), s.level(), time.sleep(20), s.stop("auditor-1")
        return "repairs itself from its peers when it runs, unless a file is another ledger's." in said and run("check", node).returncode and f"the damage stays, after: {said}"


judge(trial)
