"""A relay that a thief has misled, for the scripts that need one."""
from lib import *


def mislead_then_retire(c):
    """relay-2 takes batch 3 from a thief's copy of ledger-1, unless this is a control. The true ledger signs its own batch 3, and
    its key is retired as stolen. Only ledger-1 is left running."""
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
    must("submit", "-c", c.home / "t", "-", "--id", 3, input="account,asset,change\nthief,BTC,777\n")
    c.stop(*[name for name in c.names if name != "ledger-1"])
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


def bring_back(c):
    """With the trust file that it had before, since nobody has copied the new one to it."""
    shutil.copy(c.home / "t/trust.json", c.dir / "relay-2")
    c.start("relay-2")
    need(wait(lambda: c.status()["relay-2"]["state"] == ("ready" if CONTROL else "halted"), 20), c.brief())
