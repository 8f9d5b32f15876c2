"""A copy of the cluster folder is taken, an auditor is revoked, and a backup is made. Then the site is lost with its store. A drill from that copy
and the backup passes, and `restore` from them refuses. In the control the copy is taken after the revocation."""
from lib import *


def trial():
    with Site(apart=False, bucket=True, ledgers=1, auditors=3) as s:
        s.x, spare, backup = s.c, s.home / "spare", s.home / "backup"
        s.up().stream(1, 3, "--stored").level()
        take = lambda: shutil.copytree(s.c, spare, ignore=shutil.ignore_patterns("data"))
        CONTROL or take()
        must("auditor", "revoke", "-c", s.c, "--name", "auditor-3")
        s.kill("auditor-3")
        CONTROL and take()
        s.stream(4, 6, "--stored")
        need(wait(lambda: len(list((s.home / "minio/books/main/forever/rosters").rglob("xl.meta"))) > 1, 40), "the new roster is not stored")
        must("backup", "-c", s.c, backup)
        s.kill(*s.nodes, "minio")
        shutil.rmtree(s.c)
        shutil.rmtree(s.home / "minio")
        s.start_minio()
        must("anchor", "found", "-c", spare, "--lost")
        drill = run("restore", "-c", spare, backup, "--drill")
        if drill.returncode or drill.stderr:
            need(not CONTROL, drill.stderr)
            return
        restored = run("restore", "-c", spare, backup, "--absent", "ledger-1,prover-1,relay-1,auditor-1,auditor-2")
        if restored.returncode:
            need("old copy" in restored.stderr, restored.stderr)
            return f"the drill says {drill.stdout!r} with no warning, and then `restore` exits 1: {restored.stderr}"


judge(trial)
