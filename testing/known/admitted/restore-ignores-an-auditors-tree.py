"""Batches 4 to 8 are saved by plain `stream` while the store is away. The ledger nodes, the relay and the proof server are then lost.
The open auditor runs on, with every entry of the newest root. In the control the proof server runs on too."""
from lib import *


def trial():
    with Site(bucket=True, etcd=True) as s:
        s.up().stream(1, 3, "--stored").level().kill("minio")
        root = s.stream(4, 8).level().status()["auditor-1"]["root"]
        for name in *s.ledgers, "relay-1":
            s.kill(name)
            shutil.rmtree(s.m / name / "data")
        if not CONTROL:
            s.kill("prover-1")
            shutil.rmtree(s.m / "prover-1/data")
        s.start_minio()
        restore = run("restore", "-c", s.c, "--timeout", 10, *(() if CONTROL else ("--absent", "prover-1")))
        if "no relay gives the delta" in restore.stderr and restore.returncode:
            return f"auditor-1 has every entry of batch 8, and `restore` refuses: {restore.stderr}"
        need(root in restore.stdout, restore.stdout + restore.stderr)


judge(trial)
