"""A copy of the cluster folder is taken, and an auditor is then revoked. A drill from that copy passes, and `restore` from it refuses.
In the control the copy is taken after the revocation."""
from lib import *


def trial():
    with Site(apart=False, bucket=True, ledgers=1, auditors=3) as s:
        s.x, spare = s.c, s.home / "spare"
        s.up().stream(1, 3, "--stored").level()
        take = lambda: shutil.copytree(s.c, spare, ignore=shutil.ignore_patterns("data"))
        CONTROL or take()
        must("auditor", "revoke", "-c", s.c, "--name", "auditor-3")
        s.kill("auditor-3")
        CONTROL and take()
        s.stream(4, 6, "--stored")
        need(wait(lambda: len(list((s.home / "minio/books/main/forever/rosters").rglob("xl.meta"))) > 1, 40), "the new roster is not stored")
        drill = run("restore", "-c", spare, "--drill")
        if drill.returncode or drill.stderr:
            need(not CONTROL, drill.stderr)
            return
        s.kill(*s.nodes)
        shutil.rmtree(s.c)
        restored = run("restore", "-c", spare, "--absent", "ledger-1,prover-1,relay-1")
        if restored.returncode:
            need("old copy" in restored.stderr, restored.stderr)
            return f"the drill says {drill.stdout!r} with no warning, and then `restore` exits 1: {restored.stderr}"


judge(trial)
