#!/usr/bin/env python3
"""A receipt on a thief's chain, which an auditor cosigned, must fail once the key is retired.

The thief has a copy of the cluster folder, hands over to a key of their own and leads the followers away. The operator
notices nothing, and retires the key without --stolen. With --control it is retired as stolen."""
from lib import *


def test():
    with Cluster("--slice-bits", 2) as c:
        c.up().submit_many(2)
        need(c.level(), c.brief())
        c.stop(*c.names)
        shutil.copytree(c.dir, true := c.home / "true")

        c.up().change_signing_key()
        c.submit_many(2)
        receipt = need(wait(lambda: c.ask("prove", "u0", "BTC").stdout, 20), "no receipt on the thief's chain")
        c.stop(*c.names)

        shutil.rmtree(c.dir)
        true.rename(c.dir)
        c.up().change_signing_key(*["--stolen"] * CONTROL)
        shown = run("verify", "-", "--trust", c.dir / "trust.json", input=receipt)
        if shown.returncode == 0:
            return f"under the trust file that retires the key: {said(shown)}"


judge(test)
