"""The bucket is emptied, the anchor in etcd is sound, and so are the ledger's disks, on other machines. The steps of disasters.md,
with what their refusals advise, must refill the store. In the control the disks are in `c`."""
from lib import *


def trial():
    with Site(bucket=True, etcd=True, apart=not CONTROL) as s:
        s.up().stream(1, 20, "--stored").level().kill("minio")
        shutil.rmtree(s.home / "minio")
        s.start_minio()
        s.kill(*s.ledgers, how=signal.SIGTERM)
        found = run("anchor", "found", "-c", s.c, "--lost")
        if not CONTROL:
            s.copy_settings()
            if run("upgrade", "--node", s.m / "ledger-1", "--ahead").returncode:
                run("upgrade", "-c", s.c, "--ahead", "--store", "s3://books/main")
            ahead = run("upgrade", "--node", s.m / "ledger-1", "--ahead", "--store", "s3://books/main")
            found = run("anchor", "found", "-c", s.c, "--lost")
            if found.returncode:
                return f"`upgrade --node`: {ahead.stderr} `anchor found --lost`: {found.stderr}"
        need(found.returncode == 0, found.stderr)
        s.copy_settings()
        s.kill("relay-1", "prover-1")
        s.up().stream(21, 22, "--stored")


judge(trial)
