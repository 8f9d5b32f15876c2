"""230 batches are saved while the store is away, and one of two proof servers is frozen for all but ten. The ledger node and the relay
are lost, and that server wakes. In the control it is never frozen."""
from lib import *


def trial():
    with Site(bucket=True, etcd=True, provers=2, ledgers=1) as s:
        s.up().stream(1, 70, "--stored").level().kill("minio")
        s.stream(71, 80).level().pause(*["prover-2"] * (not CONTROL))
        s.stream(81, 300).level(["ledger-1", "prover-1", "auditor-1"] + ["prover-2"] * CONTROL)
        s.kill("ledger-1", "relay-1")
        s.resume("prover-2")
        s.start_minio()
        (s.c / "auditor-1/data").mkdir()
        tool("cp", "-r", s.m / "auditor-1/data/headers", s.c / "auditor-1/data")
        done = run("restore", "-c", s.c, "--timeout", 5, "--accept-gap")
        if done.returncode:
            return f"prover-1 has batch {s.status()['prover-1']['batch']}, and `restore --accept-gap` refuses: {done.stderr}"
        need("Restored to batch 300" in done.stdout, done.stdout)


judge(trial)
