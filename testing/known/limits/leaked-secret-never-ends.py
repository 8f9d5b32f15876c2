"""Links expire, and issuer/ leaks with the ledger's secret. The exchange changes every key that it can. In the control, only a link leaks."""
from lib import *


def replace_stolen_signing_key(s):
    """The operator's guide's steps. The handover is in the batch with id 1, or before it."""
    must("signing-key", "add", "-c", s.c)
    s.kill(*s.ledgers)
    for name in s.ledgers:
        shutil.copytree(s.c / name, s.m / name, dirs_exist_ok=True)
    s.up()
    must("signing-key", "use", "-c", s.c)
    saved(s.submit(1, rows="bob,BTC,1\n"))
    s.level()
    must("signing-key", "retire", "-c", s.c, "--stolen")
    for folder in s.x, *(s.m / name for name in s.names):
        shutil.copy(s.c / "trust.json", folder)


def trial():
    with Site() as s:
        s.up()
        must("links", "-c", s.c, "--last", "5seconds")
        copy(s.c / "issuer", s.home / "stolen")
        leaked = must("key", "-c", s.home / "stolen", "alice").stdout.strip()
        replace_stolen_signing_key(s)
        saved(s.submit(2, rows="alice,BTC,7\n"))
        s.level()
        time.sleep(5)
        if not CONTROL:
            leaked = must("key", "-c", s.home / "stolen", "alice").stdout.strip()
        proved = s.prove_with(leaked)
        if "1007" in proved.stdout:
            return "the leaked secret shows a balance from after the change of keys"
        need("expired" in proved.stderr, proved.stderr)


judge(trial)
