"""What the scripts on links share. Wrong clocks need faketime."""

import glob, re
from lib import *


def fake_clock(site, name):
    """Call it before the node starts. It gives a function that sets the node's clock, in seconds from the true time."""
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "it needs faketime")[0]
    file = site.home / f"{name}.offset"

    def set_to(seconds):
        (site.home / "next").write_text(f"{seconds:+}\n")
        (site.home / "next").replace(file)

    set_to(0)
    site.variables[name] = dict(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(file), FAKETIME_NO_CACHE="1",
                                FAKETIME_DONT_FAKE_MONOTONIC="1", DONT_FAKE_MONOTONIC="1")
    return set_to


def last(site, period, *flags):
    return must("links", "-c", site.c, "--last", period, *flags)


def issue(site, *assets):
    """With assets, it needs no ledger node."""
    return must(*(("link", "-c", site.c, "alice", *assets) if assets else ("key", "-c", site.c, "alice"))).stdout.strip()


def use(site, key, server="prover-1"):
    """`works`, or what the one server said."""
    done = run("prove", "alice", "BTC", "--url", site.members[server]["public_url"], "--trust", site.c / "trust.json", "--proof-key", key)
    return "works" if "1000" in done.stdout else " ".join(done.stderr.split())


def works(site, key, seconds=30, server="prover-1"):
    return wait(lambda: use(site, key, server) == "works", seconds)


def has_ended(site, key, seconds=30, server="prover-1"):
    return wait(lambda: "has expired" in use(site, key, server), seconds)


def detail(site, name="prover-1"):
    node = site.status().get(name, {})
    return f"{node.get('state')} ({node.get('detail')})"
