"""Batches 4 to 8 are saved while the store is away. Every machine is then lost, and the anchor too, but the open auditor's
data/last-batches is copied into the cluster folder. In the control the anchor survives."""
from lib import *

SAVED = "auditor-1/data/last-batches"


def trial():
    with Site(bucket=True, etcd=True) as s:
        s.up().stream(1, 3, "--stored").level().kill("minio")
        root = s.stream(4, 8).level().status()["auditor-1"]["root"]
        need(wait((s.m / SAVED / "8").exists, 10), "the auditor has not kept batch 8")
        s.kill(*s.nodes)
        copy(s.m / SAVED, s.c / SAVED)
        s.start_minio()
        if not CONTROL:
            s.kill("etcd")
            shutil.rmtree(s.home / "etcd")
            s.start_etcd()
            must("anchor", "found", "-c", s.c, "--lost", "--anchor", f"etcd://127.0.0.1:{ETCD_PORT}/second")
        restore = must("restore", "-c", s.c, "--timeout", 5, "--absent", "prover-1,auditor-1,relay-1")
        if "Restored to batch 3 " in restore.stdout:
            return f"the cluster folder has signed batches 4 to 8, and `restore` gives them up: {restore.stdout[:40]} {restore.stderr}"
        need(root in restore.stdout, restore.stdout + restore.stderr)


judge(trial)
