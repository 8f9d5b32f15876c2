"""Two people unpin a batch. It is pinned again from a copy of `c` that is older than the signers, and one person unpins it.
In the control it is pinned again from `c` itself."""
from libcontrol import *


def trial():
    with Far(ledgers=1) as s:
        s.up()
        saved(s.submit(1))
        old = s.home / "old"
        shutil.copytree(s.c, old, ignore=shutil.ignore_patterns("store"))
        s.require_two()
        need(wait(lambda: s.by("bo", "pin", "--batch", 1).returncode == 0, 20), "no pin")
        s.by("ann", "unpin", "--batch", 1)
        need(s.by("bo", "control", "sign", *s.c.glob("proposal-*.json")).returncode == 0, "it was not unpinned")
        need(s.by("bo", "pin", "--batch", 1, folder=s.c if CONTROL else old).returncode == 0, "no second pin")
        alone = s.by("ann", "unpin", "--batch", 1)
        if alone.returncode == 0:
            return f"one person has ended the second pin: {alone.stdout}"
        need("second person" in alone.stderr, alone.stderr)


judge(trial)
