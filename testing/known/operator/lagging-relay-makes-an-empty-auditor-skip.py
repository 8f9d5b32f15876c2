"""An auditor that receipts need is enrolled at batch 3, and first starts at batch 404. The first of two relays was cut off from the other
servers one batch earlier, and the cut ends once the auditor has joined. With --control there is no cut."""

import re
from lib import *

isolate()
CUT = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid 4242 tcp dport {PORT}-{PORT + 29} reject with tcp reset; }}; }}"


def trial():
    with Site(ledgers=1, relays=2) as s:
        s.set("ledger-1", "fold_cycle_batches = 10", "settings.replica.store")
        s.groups["relay-1"] = 4242
        s.up().stream(1, 3).level(), time.sleep(2)
        key = re.search(r"[0-9a-f]{64}", must("auditor", "keygen", s.m / "new", "--name", "new", "--open").stdout)[0]
        must("auditor", "enrol", "-c", s.c, "--name", "new", "--key", key, "--open", "--require", 2)
        for name in *s.names, "new":
            for file in "ca.pem", "roster.toml", "trust.json":
                shutil.copy(s.c / name / file, s.m / name)
        s.stream(4, 403, "--stored"), time.sleep(8)
        CONTROL or tool("nft", CUT)
        time.sleep(3)
        s.stream(404, 404, "--stored"), time.sleep(1)
        need(s.status()["relay-1"]["batch"] == (404 if CONTROL else 403), "the cut did not hold")
        s.start("new"), s.level(["new", "ledger-1"])
        CONTROL or tool("nft", "delete table ip cut")
        s.stream(405, 406).level()
        need(wait(lambda: s.prove(406).returncode == 0, 30), "it does not cosign")
        if not wait(lambda: s.prove(4).returncode == 0, 70):
            return f"every node is ready, but: {s.prove(4).stderr}"


judge(trial)
