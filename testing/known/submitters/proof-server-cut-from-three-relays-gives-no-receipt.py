"""The proof server cannot reach the first three of the usual four relays. It still reaches the fourth and the ledger, and the
auditors reach all. With --control it cannot reach the last three."""

from lib import *

GROUP = 54321


def own_network():
    if not os.environ.get("IN_OWN_NETWORK"):
        need(not os.geteuid() and not subprocess.run(["unshare", "-n", "true"]).returncode, "it needs root and `unshare`")
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
    tool("ip", "link", "set", "lo", "up")


def trial():
    own_network()
    with Site() as site:
        site.init("--slice-bits", 2, relays=4, auditors=8).start("prover-1", group=GROUP)
        site.up().save(3)
        (site.home / "key").write_text(must("key", "-c", site.c, "u1", "--json").stdout)
        # With -c, the command would ask the relays itself.
        as_user = "--url", site.members["prover-1"]["public_url"], "--trust", site.c / "trust.json", "--proof-key", site.home / "key"
        prove = lambda: run("prove", *as_user, "u1", "BTC", "--batch", site.last)
        need(wait(lambda: prove().returncode == 0, 30), "no first receipt")
        ports = ", ".join(site.members[f"relay-{n}"]["address"].rsplit(":", 1)[1] for n in ((2, 3, 4) if CONTROL else (1, 2, 3)))
        tool("nft", "-f", "-", input=f"""table ip cut {{
            chain out {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {ports} }} drop; }}
        }}""")
        time.sleep(10), site.save()
        need(wait(lambda: site.nodes()["prover-1"]["batch"] == site.last, 30), "the proof server does not follow")
        failures = []
        for _ in range(6):
            site.save()
            if (done := prove()).returncode:
                failures.append(done.stderr.strip())
        if failures:
            return f"{len(failures)} of 6 new batches gave no receipt: {failures[0]}"


judge(trial)
