#!/usr/bin/env python3
"""A receipt has one cosigner, and the demand later rises to two. In the control, it is checked with the trust file of its day."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        need(s.receipt(), "no receipt")
        key = json.loads(must("auditor", "keygen", s.home / "new", "--name", "newcomer", "--json").stdout)["key"]
        must("auditor", "enrol", "-c", s.c, "--name", "newcomer", "--key", key, "--require", 2)
        if run("verify", s.home / "receipt.json", "--trust", (s.x if CONTROL else s.c) / "trust.json").returncode == 1:
            return "the saved receipt fails under the trust file that is now published"


judge(trial)
