"""Batches 4 to 8 are saved while the store is away. Every machine is then lost, and the anchor too, but the open auditor's
data/last-batches is copied into the cluster folder. One bit flips in the header of its batch 8. In the control no bit flips."""
from copied import *


def trial():
    with Site(bucket=True, etcd=True, ledgers=1) as s:
        root = lose_all_but_last_batches(s)
        if not CONTROL:
            flip(s.c / SAVED / "8", 60)
        replace_anchor(s)
        restore = run("restore", "-c", s.c, "--timeout", 3, "--absent", ABSENT)
        if "Restored to batch 7 " in restore.stdout and "last-batches" not in restore.stderr:
            return "the cluster folder has a file for batch 8, and `restore` goes on from batch 7 without a word about it"
        need(root in restore.stdout or "batch 8" in restore.stderr, restore.stdout + restore.stderr)


judge(trial)
