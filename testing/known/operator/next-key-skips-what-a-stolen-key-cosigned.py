"""The only auditor's key leaked after batch 3, which is noticed at batch 403. Its next key is enrolled, the old one is revoked with
`--stolen --last-batch 3`, and only then does the new node start. With --control both steps are one `enrol --replaces`."""

import re
from lib import *


def trial():
    with Site(ledgers=1, apart=False) as s:
        s.set("ledger-1", "fold_cycle_batches = 10", "settings.replica.store")
        s.up().stream(1, 403, "--stored").level(), time.sleep(8)
        listed = lambda: json.loads((s.c / "trust.json").read_text())["auditors"]
        name, new, end = "next" if CONTROL else "auditor-1", s.home / "new", ("--stolen", "--last-batch", 3)
        key = re.search(r"[0-9a-f]{64}", must("auditor", "keygen", new, "--name", name, "--open").stdout)[0]
        must("auditor", "enrol", "-c", s.c, "--name", name, "--key", key, "--open", *(("--replaces", "auditor-1", *end) if CONTROL else ()))
        if not CONTROL:
            must("auditor", "revoke", "-c", s.c, "--name", name, "--key", listed()[0]["key"], *end)
        s.kill("auditor-1")
        for file in "ca.pem", "roster.toml", "trust.json":
            shutil.copy(s.c / name / file, new)
        s.servers["new"] = s.spawn("new", [BIN, "node", new])
        s.stream(404, 405)
        need(wait(lambda: s.prove(405).returncode == 0, 60), "the new key does not cosign")
        if not wait(lambda: s.prove(4).returncode == 0, 70):
            return f"{listed()[-1].get('groups')}: {s.prove(4).stderr}"


judge(trial)
