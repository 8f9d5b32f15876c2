#!/usr/bin/env python3
"""A surviving disk has deltas that are older than the backup's. `restore` is killed (by strace) once it has set that disk aside, and is
run again. In the control, it is not killed."""
from lib import *


def trial():
    with Site() as s:
        s.set(s.ledgers, "[settings.replica.store]\nfold_cycle_batches = 4")
        s.up()
        for number in range(1, 141):
            saved(s.put(number, "alice,BTC,1\n"))
        s.level()
        first = "data/archive/000000000001.batch"

        def backs_up_without_it():
            shutil.rmtree(s.home / "backup", ignore_errors=True)
            must("backup", "-c", s.c, s.home / "backup")
            return not (s.home / "backup" / first).exists()

        need(wait(backs_up_without_it, 30), "the backup has the first delta")
        s.kill(*s.ledgers)
        copy(s.m / "ledger-1/data", s.c / "ledger-1/data")
        need((s.c / "ledger-1" / first).exists(), "the disk lacks the first delta")
        if not CONTROL:
            kill = ["strace", "-f", "-o", "/dev/null", "-P", s.c / "ledger-1/data.old-1", "-e", "inject=fsync:signal=KILL"]
            done = subprocess.run([*kill, BIN, "restore", "-c", s.c, s.home / "backup"], capture_output=True, text=True)
            need(done.returncode and (s.c / "ledger-1/data.old-1").exists(), f"it was not killed there: {done.stderr}")
        done = s.restore()
        need(done.returncode == 0, done.stderr)
        if not (s.c / "ledger-1" / first).exists():
            return "restore exited 0, and left the older deltas among the old copies"


judge(trial)
