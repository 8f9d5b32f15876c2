#!/usr/bin/env python3
"""A proof server has megabytes of spare deltas. Other files take the rest of its disk, and stay. It should go on proving, also after a restart.
With --control there are no such files."""
from lib import *
N = 5000


def test():
    own_mounts()
    books = "account,asset,balance\n" + "".join(f"u{n},BTC,1000\n" for n in range(N))
    with Cluster("--slice-bits", 2, books=books) as c, SmallDisk(c, "prover-1", 64) as disk:
        c.set("relay", archive__keep_ms=1000)
        c.set("prover", pins__leave_free_bytes=16 << 20)
        c.up()
        for _ in range(20):
            c.submit("".join(f"u{n},BTC,1\n" for n in range(N)))
        for _ in range(4):
            c.stream(10, pause=1)
        kept = lambda: len(list(disk.path.glob("deltas/*.batch")))
        need(wait(lambda: kept() > c.last, 40) and c.level(), "no own deltas")
        if not CONTROL:
            for _ in range(3):
                subprocess.run(f"head -c {max(0, shutil.disk_usage(disk.path).free - (8 << 20))} /dev/zero >> {disk.path}/other", shell=True)
            subprocess.run(f"head -c 8M /dev/zero >> {disk.path}/other", shell=True)
        time.sleep(5)
        proves = lambda: c.proof_status("prover-1", c.last) == 200
        show = lambda what, ok: print(what, ok, "deltas", kept(), "free", shutil.disk_usage(disk.path).free, c.brief(), flush=True) or ok
        c.stream(10)
        wrong = [] if show("follows", wait(proves, 20, 1)) else ["it does not prove new batches"]
        receipt = lambda: c.ask("prove", "u0", "BTC", "--batch", c.last).returncode == 0
        show("receipt", wait(receipt, 5, 1))
        c.restart("prover-1")
        wrong += [] if show("restarts", wait(proves, 20, 1)) else ["it does not prove after a restart"]
        print(*c.log("prover-1").splitlines()[-6:], sep="\n")
        return " and ".join(wrong)


judge(test)
