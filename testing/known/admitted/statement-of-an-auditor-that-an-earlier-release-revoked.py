"""Release 2124f31e (ROOTBOOK_2124F31E) replaces an open auditor, whose key never leaked, and the ledger is upgraded. In the control,
today's program replaces it after the upgrade. With --marked, the manual's command follows the upgrade."""
import lib
from lib import *


def trial():
    new, lib.BIN = lib.BIN, need(os.environ.get("ROOTBOOK_2124F31E"), "ROOTBOOK_2124F31E is not set")
    Site.copy_out = lambda *_: None
    with Site(apart=False, ledgers=1) as s:
        s.x, totals = s.c, s.home / "totals.json"
        s.up()
        saved(s.submit(1))
        s.level()
        need(wait(lambda: run("totals", "--auditor", s.c / "auditor-1", "--batch", 1, "--out", totals).returncode == 0, 30), "no statement")
        must("verify", totals, "--trust", s.c / "trust.json")
        key = json.loads(must("auditor", "keygen", s.home / "next", "--name", "next", "--open", "--json").stdout)["key"]
        must("auditor", "enrol", "-c", s.c, "--name", "next", "--open", "--key", key, "--require", 1)
        replace = ["auditor", "revoke", "-c", s.c, "--name", "auditor-1"]
        if not CONTROL:
            must(*replace)
        servers = ["ledger-1", "relay-1", "prover-1"]
        s.kill(*servers, how=signal.SIGTERM)
        lib.BIN = new
        must("upgrade", "-c", s.c)
        s.start(*servers)
        need(wait(lambda: run("dismiss", "-c", s.c, "next") and run("outcome", "-c", s.c, "--id", 1).returncode == 0, 60), "the ledger does not start")
        if CONTROL:
            must(*replace)
        elif "--marked" in sys.argv:
            must("auditor", "revoke", "-c", s.c, "--name", "auditor-1", "--last-batch", 1, "--not-stolen")
        if (done := run("verify", totals, "--trust", s.c)).returncode:
            return f"its statement does not verify under the published folder: {done.stderr.splitlines()[-1]}"


judge(trial)
