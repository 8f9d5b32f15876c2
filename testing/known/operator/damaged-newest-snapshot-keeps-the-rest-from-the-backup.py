"""The history's floor passes a backup's end, and one bit flips in the floor's snapshot. The nodes are stopped, so none makes up for it.
The later batches are sound. In the control no bit flips."""
from lib import *


def trial():
    with Site(ledgers=1) as s:
        backup = s.home / "backup"
        s.up().stream(1, 5, "--stored")
        must("backup", "-c", s.c, backup)
        s.stream(6, 200, "--stored")
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        need(wait(lambda: s.floor() == 100, 60), "nothing expired")
        s.kill(*s.nodes)
        if not CONTROL:
            flip(s.store / "kept/snapshots" / number(100) / "part-000000")
        copied = [run("backup", "-c", s.c, backup, "--offline") for _ in range(2)][-1]
        if not list(backup.rglob(f"small-blocks/{number(129)}/manifest")) and not list(backup.rglob(f"batches/{number(150)}")):
            need(number(100) in copied.stderr, f"it failed for another reason: {copied.stderr}")
            return f"after two runs the backup lacks the sound batch 150. Exit {copied.returncode}: {copied.stderr}"


judge(trial)
