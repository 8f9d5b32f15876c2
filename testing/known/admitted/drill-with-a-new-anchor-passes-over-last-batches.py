"""Batches 4 to 8 are saved while the store is away. Every machine is then lost, and the anchor too, but the open auditor's
data/last-batches is copied into the cluster folder. In the control the anchor survives."""
from copied import *


def trial():
    with Site(bucket=True, etcd=True, ledgers=1) as s:
        root = lose_all_but_last_batches(s)
        if not CONTROL:
            replace_anchor(s)
        drill = must("restore", "-c", s.c, "--drill", "--timeout", 3)
        restore = must("restore", "-c", s.c, "--timeout", 3, "--absent", ABSENT)
        need(root in restore.stdout, restore.stdout)
        if root not in drill.stdout:
            return f"`restore` reaches batch 8, but its drill says: {drill.stdout[:40]}"


judge(trial)
