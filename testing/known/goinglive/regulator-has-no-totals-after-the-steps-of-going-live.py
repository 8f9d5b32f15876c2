"""Step 4 of the operator's "Install": three outside auditors are enrolled as in auditor.md, and the trial ones are revoked. Each is sent
its files whenever a command names it. The first must then be able to state the totals. With --control all are sent their files again."""

import re
from lib import *

OUTSIDE = {"regulator": ["--open"], "examiner": ["--open"], "maker": []}


def trial():
    with Site(auditors=3) as s:
        s.up().stream(1, 2)

        def send(name):
            for file in "ca.pem", "roster.toml", "trust.json":
                shutil.copy(s.c / name / file, s.m / name)

        def change(*words):
            done = must("auditor", *words, "-c", s.c)
            said = done.stdout + done.stderr
            for name in OUTSIDE:
                if (s.c / name).exists() and (CONTROL or name in said or re.search("(each|every|other) auditor", said)):
                    send(name)

        for (name, form), demand in zip(OUTSIDE.items(), (3, 3, 4)):
            key = re.search("[0-9a-f]{64}", must("auditor", "keygen", s.m / name, "--name", name, *form).stdout)[0]
            change("enrol", "--name", name, *form, "--key", key, "--require", demand)
            s.start(name)
            s.level()
        for name, demand in ("auditor-1", 4), ("auditor-2", 3), ("auditor-3", 2):
            change("revoke", "--name", name, "--require", demand)
            s.kill(name)
        s.stream(3, 5).level()
        need(s.has_receipt(5, 30), "the users have no receipt either")
        totals = lambda: run("totals", "--auditor", s.m / "regulator", "--out", s.home / "totals.json")
        if not wait(lambda: totals().returncode == 0, 30):
            return f"users get receipts and every node is ready, but the regulator's `totals --out` says: {totals().stderr}"


judge(trial)
