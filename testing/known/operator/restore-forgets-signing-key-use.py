"""`signing-key use` says that the next batch hands over. Every ledger disk is lost before that batch, and the ledger is restored.
In the control one batch comes first."""
from lib import *


def trial():
    with Site(apart=False) as s:
        s.x = s.c
        s.up().stream(1, 3, "--stored")
        must("signing-key", "add", "-c", s.c)
        for name in s.ledgers:
            s.kill(name)
            s.up()
        must("signing-key", "use", "-c", s.c)
        if CONTROL:
            s.stream(4, 4, "--stored")
        s.level().kill(*s.ledgers)
        for name in s.ledgers:
            shutil.rmtree(s.c / name / "data")
        restored = must("restore", "-c", s.c)
        s.up().stream(4 + CONTROL, 9, "--stored")
        if (retired := run("signing-key", "retire", "-c", s.c)).returncode:
            need("no header hands over" in retired.stderr, retired.stderr)
            return f"`restore` warns {restored.stderr!r}, and the old key still signs: {retired.stderr}"


judge(trial)
