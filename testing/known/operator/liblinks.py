"""A user who has only a link and the trust file."""
from libcontrol import *


def link(s):
    return must("link", "-c", s.c, "alice", "BTC").stdout.strip()


def prove(s, link):
    url = s.members["prover-1"]["public_url"]
    return run("prove", "alice", "BTC", "--url", url, "--trust", s.c / "trust.json", "--proof-key", link)


def shows(s, link):
    done = prove(s, link)
    need(done.returncode == 0 or "no token" in done.stderr, done.stderr)
    return done.returncode == 0
