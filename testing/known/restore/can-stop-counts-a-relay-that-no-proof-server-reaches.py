"""A firewall keeps the proof server from relay-2, which the auditor reaches. The operator asks `can-stop` about relay-1, and stops it on a
yes. New batches must still get receipts. In the control nothing is cut. It needs root, `unshare` and nftables."""
from lib import *

isolate()
USER = 23456


def trial():
    with Site(relays=2, ledgers=1) as s:
        s.home.chmod(0o755)
        tool("chown", "-R", USER, s.m / "prover-1")
        CONTROL or tool("nft", "add table ip cut; add chain ip cut out { type filter hook output priority 0; }; "
                               f"add rule ip cut out meta skuid {USER} tcp dport {s.port('relay-2')} drop")
        s.nodes["prover-1"] = s.spawn("prover-1", [BIN, "node", s.m / "prover-1"], user=USER)
        s.up().stream(1, 5)
        need(s.has_receipt(5, 20), "there are no receipts to begin with")
        if run("can-stop", "-c", s.c, "relay-1", "--wait", 10).returncode:
            need(not CONTROL, "it says no with nothing cut")
            return None
        s.kill("relay-1", how=signal.SIGTERM)
        s.stream(6, 8)
        if not s.has_receipt(8, 20):
            return f"`can-stop relay-1` said yes, though the proof server has never reached relay-2. 20 s after the stop: {s.prove(8).stderr} {s.table()}"


judge(trial)
