"""The bucket, with its anchor, goes back from batch 450 to batch 50, which is further than the caches reach. The ledger's disks are on
other machines. `anchor found --lost`, as `status` advises it, must not say that every batch is kept. In the control the disks are in `c`."""
import re

from lib import *


def trial():
    with Site(bucket=True, ledgers=1, apart=not CONTROL) as s:
        s.set("ledger-1", "fold_cycle_batches = 20", "settings.replica.store")
        s.set("ledger-1", "keep_bytes = 20000", "settings.feed.archive")
        s.set("relay-1", "keep_bytes = 20000", "settings.archive")
        s.up().stream(1, 50, "--stored").kill("minio")
        copy(s.home / "minio", s.home / "then")
        s.start_minio()
        s.stream(51, 450, "--stored").level()
        time.sleep(8)
        s.kill("minio")
        copy(s.home / "then", s.home / "minio")
        s.start_minio()
        slot = need(wait(lambda: re.search(r"--lacks (\d+)", s.table()), 30), "no advice")[1]
        s.kill("ledger-1")
        done = must("anchor", "found", "-c", s.c, "--lost", "--lacks", slot)
        if "Kept: every batch from 0 on" not in done.stdout or "Start the ledger nodes" not in done.stdout:
            return None
        s.copy_settings()
        s.kill("relay-1", "prover-1")
        s.start("ledger-1", "relay-1", "prover-1")
        need(wait(lambda: s.status()["ledger-1"]["state"] == "ready", 60), "it does not start")
        if not wait(lambda: s.prove(100).returncode == 0, 30):
            return f"it said 'Kept: every batch from 0 on' and 'Start the ledger nodes', and then: {s.status()['ledger-1']['detail']}"


judge(trial)
