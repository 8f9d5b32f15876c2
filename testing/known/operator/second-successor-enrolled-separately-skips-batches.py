"""Of four founders, with a demand of three, two are down. One is replaced at batch 10, which counts on the other to catch up. That one is
revoked at batch 20, following any advice, and its successor is enrolled separately. In the control only it is down."""

import re
from lib import *


def as_advised(*words):
    if (done := run(*words)).returncode:
        must(*words, "--last-batch", need(re.search(r"--last-batch (\d+)", done.stderr), done.stderr)[1], "--not-stolen")


def enrol(s, name, *flags):
    own = s.home / name
    key = re.search("[0-9a-f]{64}", must("auditor", "keygen", own, "--name", name).stdout)[0]
    as_advised("auditor", "enrol", "-c", s.c, "--name", name, "--key", key, *flags)
    return own


def trial():
    with Site(ledgers=1, auditors=4, apart=False) as s:
        s.up().stream(1, 1).level(), time.sleep(2)
        s.kill("auditor-3", *(() if CONTROL else ("auditor-4",))), s.stream(2, 10).level()
        first = enrol(s, "first", "--replaces", "auditor-4")
        s.kill("auditor-4"), s.stream(11, 20).level()
        as_advised("auditor", "revoke", "-c", s.c, "--name", "auditor-3")
        for own in first, enrol(s, "second"):
            for file in "ca.pem", "roster.toml", "trust.json":
                shutil.copy(s.c / own.name / file, own)
            s.servers[own.name] = s.spawn(own.name, [BIN, "node", own])
        s.stream(21, 22)
        need(wait(lambda: s.prove(22).returncode == 0, 40), "the successors do not cosign")
        if not wait(lambda: s.prove(5).returncode == 0, 20):
            return f"{json.loads((s.c / 'trust.json').read_text())['auditors'][-1]['groups']}: {s.prove(5).stderr}"


judge(trial)
