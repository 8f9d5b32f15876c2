"""Two of three split ledger nodes are lost. The third runs, but one of its workers has come back with an empty disk.
`restore` must bring the ledger back, or refuse and name the way on. In the control the worker keeps its disk."""
from lib import *


def trial():
    with Site("--ledger-ranges", 2, bucket=True) as s:
        s.up().stream(1, 5, "--stored").level()
        s.kill(*(name for name in s.names if name.startswith(("ledger-2", "ledger-3"))), "ledger-1-worker-2")
        CONTROL or shutil.rmtree(s.m / "ledger-1-worker-2/data")
        s.start("ledger-1-worker-2")
        time.sleep(3)
        done = run("restore", "-c", s.c, timeout=200)
        if done.returncode and "ledger-2" in s.members:
            need("still running" in done.stderr or "worker" in done.stderr, done.stderr)
            return None
        s.copy_out()
        if s.put(6, "alice,BTC,1\n", among=["ledger-1"])["outcome"] == "unknown":
            again = run("restore", "-c", s.c, timeout=200)
            return f"{done.stderr} Run again: {again.stdout}{again.stderr} The worker: {s.status()['ledger-1-worker-2']['detail']}"


judge(trial)
