#!/usr/bin/env python3
"""`outcome` of id 1 says `rejected`. The ledger is killed, `stream` is given id 1, and the ledger restarts. `stream` should wait that out, and save
the batch. With --control no `outcome` is asked."""
from lib import *


def test():
    with Cluster(ledgers=3) as c:
        c.up()
        need(CONTROL or c.ask("outcome", "--id", 1).returncode == 1, "id 1 is not rejected")
        time.sleep(1)
        c.kill(*c.named("ledger"))
        words = [BIN, "stream", "-c", c.dir, "--after", "0", "--json"]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as stream:
            try:
                print('{"open":1}\n{"account":"u0","asset":"BTC","change":"1"}\n{"close":1,"rows":1}', file=stream.stdin, flush=True)
                time.sleep(2)
                c.start(*c.named("ledger"))
                out = stream.communicate(timeout=20)[0]
            finally:
                stream.kill()
        if stream.returncode:
            need("may have been asked" in out, out)
            return f"it exits {stream.returncode}: {out.strip()}"


judge(test)
