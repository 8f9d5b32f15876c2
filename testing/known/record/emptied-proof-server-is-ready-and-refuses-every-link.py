"""Links expire. The ledger nodes are down, and a proof server starts with an empty disk. Once it passes /readyz, it must
prove a balance for a new link, as the other proof server does. With --control links last for ever."""

from lib import *


def trial():
    with Site(provers=2) as site:
        site.up().stream(1, 3).level()
        if not CONTROL:
            must("links", "-c", site.c, "--last", "15minutes")
        urls = {name: site.members[name]["public_url"] for name in ("prover-1", "prover-2")}
        link = lambda name: must("link", "-c", site.c, "--url", urls[name], "alice", "BTC").stdout.strip()
        prove = lambda name: run("prove", "alice", "BTC", "--url", urls[name], "--proof-key", link(name), "--trust", site.c / "trust.json")
        need(wait(lambda: all(prove(name).returncode == 0 for name in urls), 20), f"no proofs at first: {prove('prover-1').stderr}")
        site.kill(*site.ledgers, "prover-2")
        shutil.rmtree(site.m / "prover-2/data")
        site.start("prover-2")
        is_ready = lambda: answers(int(urls["prover-2"].rpartition(":")[2]), "/readyz")
        need(wait(is_ready, 40), "it never passes /readyz")
        need(prove("prover-1").returncode == 0, "the other server gives no proof")
        if not wait(lambda: prove("prover-2").returncode == 0, 20):
            return f"after 20 s /readyz {'passes' if is_ready() else 'fails'}, and a good link gets: {prove('prover-2').stderr}"


judge(trial)
