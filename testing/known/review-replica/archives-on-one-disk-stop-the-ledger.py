#!/usr/bin/env python3
"""Archives share a disk fairly, and batches go on. Plain use: no other program writes anything.

The whole cluster, as `init` lays it out, is on one disk of 1,300 MiB, and takes batches of 50,000 changes until its history no longer fits.
With --control the relay has a disk of its own."""
from lib import *
import contextlib
N, BATCHES = 50_000, 330


def test():
    own_mounts()
    disk = tempfile.mkdtemp(prefix="rootbook-disk-")
    need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1300m", "tmpfs", disk]).returncode == 0, "no tmpfs")
    tempfile.tempdir = disk
    free = lambda: shutil.disk_usage(disk).free >> 20
    books = "account,asset,balance\n" + "".join(f"u{n},BTC,1000\n" for n in range(N))
    rows = "account,asset,change\n" + "".join(f"u{n},BTC,1\n" for n in range(N))
    try:
        with Cluster("--slice-bits", 2, books=books, auditors=0) as c, SmallDisk(c, "relay-1", 800) if CONTROL else contextlib.nullcontext():
            for role in ("ledger", "prover"):
                c.set(role, replica__store__fold_cycle_batches=10)  # Only so that a small disk will do.
            c.set("ledger", checkpoint_ms=1000)
            c.up()
            least, began = free(), time.time()
            for n in range(1, BATCHES + 1):
                submit = lambda: c.ask("submit", "-", "--id", n, input=rows)
                if (done := submit()).returncode:
                    since = time.time()
                    print(f"batch {n}, {since - began:.0f} s in, {free()} MiB free: {said(done)}", c.brief(), sep="\n", flush=True)
                    print(subprocess.run(f"du -sm {c.dir}/*/data/*/", shell=True, capture_output=True, text=True).stdout, flush=True)
                    saved = wait(lambda: submit().returncode == 0, int(os.environ.get("PATIENCE", 30)), 2)
                    return f"batch {n} was refused for {'' if saved else 'over '}{time.time() - since:.0f} s: {said(done)}"
                least = min(least, free())
                time.sleep(max(0, began + n / 2 - time.time()))
            print(f"{BATCHES} batches saved; least free {least} MiB")
    finally:
        subprocess.run(["umount", "-l", disk]), os.rmdir(disk)


judge(test)
