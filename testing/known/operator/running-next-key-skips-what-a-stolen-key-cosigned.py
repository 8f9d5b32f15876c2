"""The only auditor's next key is enrolled at batch 403, and joins. Only then is the old one revoked with `--stolen --last-batch 3`.
With --control one more key is enrolled after that."""

import re
from lib import *


def start_next_key(s, folder):
    new = s.home / folder
    key = re.search(r"[0-9a-f]{64}", must("auditor", "keygen", new, "--name", "auditor-1", "--open").stdout)[0]
    must("auditor", "enrol", "-c", s.c, "--name", "auditor-1", "--key", key, "--open")
    for file in "ca.pem", "roster.toml", "trust.json":
        shutil.copy(s.c / "auditor-1" / file, new)
    s.servers[folder] = s.spawn(folder, [BIN, "node", new])
    need(wait(lambda: "restored" in s.log(folder), 60), "the new key does not join")


def trial():
    with Site(ledgers=1, apart=False) as s:
        s.set("ledger-1", "fold_cycle_batches = 10", "settings.replica.store")
        s.up().stream(1, 403, "--stored").level(), time.sleep(8)
        old = json.loads((s.c / "trust.json").read_text())["auditors"][0]["key"]
        start_next_key(s, "second")
        must("auditor", "revoke", "-c", s.c, "--name", "auditor-1", "--key", old, "--stolen", "--last-batch", 3)
        s.kill("auditor-1"), s.stream(404, 405)
        need(wait(lambda: s.prove(405).returncode == 0, 60), "the new key does not cosign")
        if CONTROL:
            start_next_key(s, "third")
        if not wait(lambda: s.prove(4).returncode == 0, 70):
            return s.prove(4).stderr


judge(trial)
