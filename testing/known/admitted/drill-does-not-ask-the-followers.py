"""Batches 4 to 8 are saved while the store is away. The ledger nodes and the relay are then lost, and the proof server runs on.
A drill comes before the restore. In the control the store is never away."""
from lib import *


def trial():
    with Site(bucket=True, etcd=True) as s:
        s.up().stream(1, 3, "--stored").level()
        if CONTROL:
            s.stream(4, 8, "--stored")
        else:
            s.kill("minio")
            s.stream(4, 8)
        root = s.level().status()["prover-1"]["root"]
        s.kill(*s.ledgers, "relay-1")
        if not CONTROL:
            s.start_minio()
        drill = run("restore", "-c", s.c, "--timeout", 5, "--drill")
        restore = must("restore", "-c", s.c, "--timeout", 5)
        need(root in restore.stdout, restore.stdout)
        if drill.returncode:
            need("A restore would need" in drill.stderr, drill.stderr)
            return f"`restore` reaches batch 8, just after the drill said: {drill.stderr}"


judge(trial)
