"""A stolen auditor is revoked through etcd while no node runs. The nodes start while etcd is away, and an older copy of `c`
removes the desk. In the control, `c` itself does."""
from libcontrol import *


def trial():
    with Far(etcd=True, auditors=3) as s:
        s.up()
        saved(s.submit(1))
        old = s.home / "old"
        shutil.copytree(s.c, old, ignore=shutil.ignore_patterns("store"))
        s.level().kill(*s.nodes)
        revoke = ["auditor", "revoke", "-c", s.c, "--name", "auditor-3", "--last-batch", 1, "--stolen"]
        must(*revoke)
        s.servers["etcd"].send_signal(signal.SIGSTOP)
        s.start(*s.names)
        time.sleep(5)
        run("desk", "remove", "-c", s.c if CONTROL else old)
        s.servers["etcd"].send_signal(signal.SIGCONT)
        s.level()
        must(*revoke)
        def is_revoked():
            return "last_batch" in json.loads((s.m / "prover-1/trust.json").read_text())["auditors"][2]
        if not wait(is_revoked, 20):
            return "`auditor revoke --stolen` has exited 0 twice, and the proof server still trusts that key"


judge(trial)
