#!/usr/bin/env python3
"""A thief of the certifying key certifies a made-up proof key. In the control, the key is then retired as stolen."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        thief = s.home / "thief"
        copy(s.c / "issuer", thief / "issuer")
        shutil.copy(s.c / "trust.json", thief)
        (thief / "issuer/secret").write_text("77" * 32 + "\n")
        for check in (thief / "issuer").glob("secret-*"):
            check.unlink()
        shown = s.prove_with(json.loads(must("key", "-c", thief, "alice", "--json").stdout)["proof_key"])
        need(shown.returncode == 0, shown.stderr)
        if CONTROL:
            s.replace_stolen_signing_key(1)
        if run("verify", "-", "--trust", s.c / "trust.json", input=shown.stdout).returncode == 0:
            return "Alice, who has 1000 BTC, verifiably has none"


judge(trial)
