"""The ledger's machine, with its folder store, goes back to when 19374bec ran there, and etcd is restored with its old token from a snapshot
of then. This release starts on both, before any follower. The exchange uses curl. In the control the snapshots are from this release."""
import lib
from lib import *

ETCDCTL = "etcdctl", "--endpoints", f"127.0.0.1:{ETCD_PORT}"
os.environ["ETCDCTL_API"] = "3"


def trial():
    lib.BIN = BIN if CONTROL else os.environ["ROOTBOOK_19374BEC"]
    with Site(etcd=True) as s:
        folders = [s.store, *(s.m / name for name in s.ledgers)]
        s.up().stream(1, 3, "--stored").level()
        need(not CONTROL or wait(lambda: "other-entries" in tool(*ETCDCTL, "get", "", "--prefix", "--keys-only"), 45), "etcd has no note")
        s.kill(*s.nodes)
        tool(*ETCDCTL, "snapshot", "save", s.home / "etcd.db")
        for folder in folders:
            copy(folder, s.home / "snapshot" / folder.name)
        lib.BIN = BIN
        first = saved(s.up().put(4, "alice,BTC,500\n"))
        s.level().kill(*s.nodes, "etcd")
        for folder in folders:
            copy(s.home / "snapshot" / folder.name, folder)
        shutil.rmtree(s.home / "etcd")
        tool(*ETCDCTL, "snapshot", "restore", s.home / "etcd.db", *s.etcd_identity)
        s.start_etcd()
        s.start(*s.ledgers)
        return fork(first, s.put(4, "alice,BTC,-900\n", seconds=30))


judge(trial)
