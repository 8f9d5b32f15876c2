"""Three of seven auditors (a demand of five) die for good at batch 3. At batch 403 each is revoked with the advised
`--last-batch 3 --not-stolen`, and a successor is enrolled after it. With --control both steps are one `enrol --replaces`."""

import re
from lib import *


def trial():
    with Site(ledgers=1, auditors=7, apart=False) as s:
        s.set("ledger-1", "fold_cycle_batches = 10", "settings.replica.store")
        s.up().stream(1, 3).level(), time.sleep(2)
        dead = "auditor-2", "auditor-3", "auditor-4"
        s.kill(*dead), s.stream(4, 403, "--stored"), time.sleep(8)
        end = "--last-batch", 3, "--not-stolen"
        for old in dead:
            new = f"after-{old}"
            key = re.search(r"[0-9a-f]{64}", must("auditor", "keygen", s.home / new, "--name", new).stdout)[0]
            if not CONTROL:
                must("auditor", "revoke", "-c", s.c, "--name", old, *end)
            must("auditor", "enrol", "-c", s.c, "--name", new, "--key", key, *(("--replaces", old, *end) if CONTROL else ()))
        for new in (f"after-{old}" for old in dead):
            for file in "ca.pem", "roster.toml", "trust.json":
                shutil.copy(s.c / new / file, s.home / new)
            s.servers[new] = s.spawn(new, [BIN, "node", s.home / new])
        need(wait(lambda: s.prove(403).returncode == 0, 60), "the successors do not cosign")
        if not wait(lambda: s.prove(4).returncode == 0, 70):
            return f"{json.loads((s.c / 'trust.json').read_text())['auditors'][-1]['groups']}: {s.prove(4).stderr}"


judge(trial)
