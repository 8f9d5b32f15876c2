#!/usr/bin/env python3
"""G20: once faults end, every node is `ready`. Progress assumes only disks that sync within 3 s.

Three split ledger nodes, whose disks take 150 ms to sync, save two one-row batches a second. One worker is killed and
started again. With --control the nodes are not split, and a ledger node is killed instead."""
from lib import *
import threading

SYNC_MS, PERIOD = int(os.environ.get("SYNC_MS", 150)), float(os.environ.get("PERIOD", 0.5))
SHIM = r"""
#include <unistd.h>
#include <sys/syscall.h>
static void slow(void) { if (!access(FLAG, F_OK)) usleep(MS * 1000); }
int fsync(int fd) { slow(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { slow(); return syscall(SYS_fdatasync, fd); }
"""


def test():
    with Cluster("--ledger-ranges", 1 if CONTROL else 2, "--slice-bits", 2, ledgers=3) as c:
        shim, flag = c.home / "slow.so", c.home / "slow"
        built = subprocess.run(["cc", "-shared", "-fPIC", f"-DMS={SYNC_MS}", f'-DFLAG="{flag}"', "-xc", "-", "-o", shim], input=SHIM, text=True)
        need(built.returncode == 0, "no C compiler")
        env = {"LD_PRELOAD": str(shim)}
        c.start(*c.named("ledger"), env=env)
        c.up()
        flag.touch()
        stream = subprocess.Popen([BIN, "stream", "-c", c.dir, "--after", "0", "--json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        over, saved, sent = threading.Event(), [], [0]

        def load():
            began = time.monotonic()
            while not over.wait(max(0, began + sent[0] * PERIOD - time.monotonic())):
                n = sent[0] = sent[0] + 1
                lines = {"open": n}, {"account": "u0", "asset": "BTC", "change": "1"}, {"close": n, "rows": 1}
                stream.stdin.write("".join(json.dumps(line) + "\n" for line in lines))
                stream.stdin.flush()

        try:
            threading.Thread(target=load, daemon=True).start()
            threading.Thread(target=lambda: [saved.append(line) for line in stream.stdout], daemon=True).start()
            time.sleep(8)
            heads = {name: n for name, n in c.status().items() if name.startswith("ledger") and "worker" not in name}
            need(all(n["state"] == "ready" for n in heads.values()), c.brief())
            head = next(name for name, n in heads.items() if not n["leader"])
            victim = head if CONTROL else f"{head}-worker-1"
            c.kill(victim)
            time.sleep(2)
            c.start(victim, env=env)
            began = time.time()
            is_ready = lambda: c.status()[head]["state"] == "ready"
            is_back = wait(is_ready, 60)
            print(f"after {time.time() - began:.1f} s: {len(saved)} of {sent[0]} batches saved; {head}:", *[c.status()[head][k] for k in ("state", "batch", "detail")])
            need(sent[0] - len(saved) < 6, "the ledger does not keep up with this load")
            if not is_back:
                other = next(name for name in heads if name != head)
                print("can-stop", other, said(c.ask("can-stop", other)))
                over.set()
                began = time.time()
                print(f"with the load stopped, ready: {wait(is_ready, 20)}, after {time.time() - began:.1f} s")
                return f"{head} is still not ready 60 s after its worker came back"
        finally:
            over.set()
            stream.kill()


judge(test)
