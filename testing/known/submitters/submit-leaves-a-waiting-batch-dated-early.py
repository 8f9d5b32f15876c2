"""Python's `submit` is called while its machine's clock is ten minutes slow and the ledger node is paused. The clock is set, and the
node goes on. `rootbook submit` gets the same treatment first. With --control the clock is right throughout."""

import glob
from datetime import datetime, timezone
from lib import *

PROGRAM = """
import sys
from rootbook.exchange import Changes, Exchange
with Exchange(sys.argv[1]) as exchange:
    print("begun", flush=True)
    print(exchange.submit(Changes([("u1", "BTC", 1)]), id=1, after=0), flush=True)
"""
stamp = lambda seconds: datetime.fromtimestamp(seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def set_clock(site, seconds):
    """Gives the variables that put a process under this clock."""
    (site.home / "clock.tmp").write_text(f"{seconds:+}\n")
    (site.home / "clock.tmp").rename(site.home / "clock")
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "faketime is not installed")[0]
    return {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(site.home / "clock"), "FAKETIME_NO_CACHE": "1", "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}


def error_of(client):
    """Seconds from the close to the header's time, or 0 if the batch was not sent."""
    with Site() as site:
        site.init("--closed-at", stamp(time.time() - 3600)).up()
        (site.home / "1.csv").write_text("account,asset,change\nu1,BTC,1\n")
        site.jobs["ledger-1"].send_signal(signal.SIGSTOP)
        words = {"python": [os.environ["ROOTBOOK_PYTHON"], "-c", PROGRAM, site.c],
                 "command": [BIN, "submit", "-c", site.c, site.home / "1.csv", "--id", 1, "--after", 0]}[client]
        job = site.spawn("client", *words, env=set_clock(site, 0 if CONTROL else -600))
        need(client != "python" or wait(lambda: "begun" in site.log("client"), 30), site.log("client"))
        closed = time.time()
        time.sleep(1.5)
        set_clock(site, 0)
        site.jobs["ledger-1"].send_signal(signal.SIGCONT)
        job.wait(60)
        if "clock" in site.log("client"):
            return 0
        need("saved" in site.log("client").lower(), site.log("client"))
        receipt = site.home / "receipt.json"
        receipt.write_text(need(wait(lambda: run("prove", "-c", site.c, "u1", "BTC", "--batch", 1).stdout, 60), "no receipt"))
        return round(json.loads(must("verify", receipt, "-c", site.c, "--json").stdout)["time_ms"] / 1000 - closed)


def trial():
    errors = {client: error_of(client) for client in ("command", "python")}
    if any(abs(error) > 5 for error in errors.values()):
        return f"seconds from the close to the signed header's time: {errors}"


judge(trial)
