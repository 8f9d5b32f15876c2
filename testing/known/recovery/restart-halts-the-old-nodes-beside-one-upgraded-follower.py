"""A ledger of 76499c28 (ROOTBOOK_76499C28) has one follower on the new program. Under load, the two old nodes are killed and started again,
up to four times. Batches must go on, and no node may halt. With --one-away, one of the two is stopped for good, as for its own upgrade,
and only the other restarts. With --all, the new node restarts too. In the control no node is upgraded."""
import lib
from lib import *


def trial():
    new, lib.BIN = lib.BIN, need(os.environ.get("ROOTBOOK_76499C28"), "ROOTBOOK_76499C28 is not set")
    with Site(bucket=True) as s:
        s.up().stream(1, 5)
        last, done = 5, threading.Event()

        def load():
            nonlocal last
            while not done.wait(0.05):
                last += s.put(last + 1, "alice,BTC,1\n", 2).get("outcome") == "saved"

        def start(name):
            s.nodes[name] = s.spawn(name, [new if name == follower and not CONTROL else lib.BIN, "node", s.m / name])

        leader = need(wait(lambda: next((name for name, it in s.status().items() if it.get("leader")), None), 20), "no leader")
        follower, other = (name for name in s.ledgers if name != leader)
        s.kill(follower, how=signal.SIGTERM)
        start(follower)
        s.level()
        restarted = s.ledgers if "--all" in sys.argv else [leader, other]
        if "--one-away" in sys.argv:
            s.kill(restarted.pop(), how=signal.SIGTERM)
        (writer := threading.Thread(target=load)).start()
        try:
            for restart in range(1, 5):
                time.sleep(1.3)
                s.kill(*restarted)
                time.sleep(1)
                for name in restarted:
                    start(name)
                before = last
                goes_on = wait(lambda: last > before + 3, 20)
                if halted := {name: it["detail"] for name, it in s.status().items() if it["state"] == "halted"}:
                    print(s.log(follower)[-1500:])
                    return f"after restart {restart}, with only {follower} upgraded, batches {'go on' if goes_on else 'stop'}. Halted: {halted}"
                need(goes_on, f"no batch is saved:\n{s.table()}")
        finally:
            done.set()
            writer.join()


judge(trial)
