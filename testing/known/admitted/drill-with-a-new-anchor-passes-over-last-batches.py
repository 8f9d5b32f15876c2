"""Batches 4 to 8 are saved while the store is away. Every machine is then lost, and the anchor too, but the open auditor's
data/last-batches is copied into the cluster folder. In the control the anchor survives."""
from lib import *

SAVED = "auditor-1/data/last-batches"
ABSENT = "ledger-1,prover-1,auditor-1,relay-1"


def lose_all_but_last_batches(s):
    """The store ends at batch 3, and the copy at batch 8, whose root this gives."""
    s.up().stream(1, 3, "--stored").level().kill("minio")
    root = s.stream(4, 8).level().status()["auditor-1"]["root"]
    need(wait((s.m / SAVED / "8").exists, 10), "the auditor has not kept batch 8")
    s.kill(*s.nodes)
    copy(s.m / SAVED, s.c / SAVED)
    s.start_minio()
    return root


def replace_anchor(s):
    s.kill("etcd")
    shutil.rmtree(s.home / "etcd")
    s.start_etcd()
    must("anchor", "found", "-c", s.c, "--lost", "--anchor", f"etcd://127.0.0.1:{ETCD_PORT}/second")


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
