#!/usr/bin/env python3
"""Once a key is retired as stolen, what its thief signed halts no auditor that only ever followed the true chain.

relay-2 is led to a thief's copy of ledger-1 for one batch. It comes back after `retire --stolen`, and halts. With --control it is not led away."""
from lib import *


def test():
    with Cluster("--slice-bits", 2, relays=2) as c:
        c.up().submit_many(2)
        need(c.level(), c.brief())
        c.stop("ledger-1")
        shutil.copytree(c.dir / "ledger-1", c.dir / "thief")
        copy_without_data(c.dir / "exchange", c.home / "t/exchange")
        shutil.copy(c.dir / "trust.json", c.home / "t")
        must("signing-key", "add", "-c", c.dir)
        c.up()
        elsewhere, own = f"127.0.0.1:{PORT + 20}", c.members["ledger-1"]["address"]
        (c.dir / "thief/node.toml").write_text((c.dir / "thief/node.toml").read_text().replace(own, elsewhere))
        detour = f'ledger-1 = "{elsewhere}"\n'
        (c.home / "t/exchange/addresses.toml").write_text(detour)
        c.start("thief")
        must("submit", "-c", c.home / "t", "-", "--id", 3, input="account,asset,change\nthief,BTC,1\n")
        c.stop("auditor-1", "prover-1", "relay-1", "relay-2")
        if not CONTROL:
            (c.dir / "relay-2/addresses.toml").write_text(detour)
        c.signal("ledger-1", signal.SIGSTOP)
        c.start("relay-2")
        need(CONTROL or wait(lambda: b'"batch":3' in c.call("relay-2", "/v1/status")[1], 20), "relay-2 is not led away")
        c.stop("relay-2", "thief")
        c.signal("ledger-1", signal.SIGCONT)
        (c.dir / "relay-2/addresses.toml").unlink(missing_ok=True)

        must("signing-key", "use", "-c", c.dir)
        c.submit_many(4)
        must("signing-key", "retire", "-c", c.dir, "--stolen")
        time.sleep(3)
        c.start("auditor-1", "prover-1", "relay-1")
        need(c.level(), c.brief())
        c.start("relay-2")
        need(wait(lambda: c.status()["relay-2"]["state"] == ("ready" if CONTROL else "halted"), 20), c.brief())
        if wait(lambda: c.status()["auditor-1"]["state"] == "halted", 10):
            return c.brief()


judge(test)
