"""Batch 4 is saved while the bucket is away. Every server is then put back to batch 3, and etcd, with the anchor, is lost. The operator runs
`anchor found --lost`. The exchange has no `seen` of batch 4. In the control only the ledger nodes go back, so the followers are witnesses."""
from lib import *


def trial():
    with Site(bucket=True, etcd=True) as s:
        s.up().stream(1, 3, "--stored").level().kill("minio")
        s.at_once(lambda: copy(s.m, s.home / "snapshot"))
        first = saved(s.put(4, "alice,BTC,500\n"))
        s.level().kill(*s.nodes, "etcd")
        shutil.rmtree(s.home / "etcd")
        for name in s.ledgers if CONTROL else s.names:
            copy(s.home / "snapshot" / name, s.m / name)
        s.start_minio()
        s.start_etcd()
        must("anchor", "found", "-c", s.c, "--lost")
        s.copy_settings()
        s.start(*s.names)
        return fork(first, s.submit(4, "--timeout", 30, rows="alice,BTC,-900\n"))


judge(trial)
