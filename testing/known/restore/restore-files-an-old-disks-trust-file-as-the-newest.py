"""An auditor is enrolled while the store is away, and ledger-3 stops with that trust file still waiting. The others store it, and later
the one that revokes the auditor. `restore` then runs with ledger-3's disk in the folder. In the control that disk is not there."""
from lib import *


def trial():
    with Site("--anchor", "anchor", apart=False) as s:
        def filed():
            files = sorted(it for it in (s.store / "forever/trust").rglob("*") if it.is_file())
            counts = lambda it: any(one["name"] == "firm" and "last_batch" not in one for one in json.loads(it.read_text())["auditors"])
            return [(int(it.parent.name), counts(it)) for it in files]
        waiting = lambda name: list((s.c / name / "data/papers").glob("waiting-forever+trust*"))
        s.up().stream(1, 3, "--stored")
        need(wait(lambda: not any(map(waiting, s.ledgers)), 20), "the first files were not stored")
        s.store.rename(s.home / "away")
        key = must("auditor", "keygen", s.home / "firm", "--name", "firm").stdout.split("--key")[1].split()[0]
        must("auditor", "enrol", "-c", s.c, "--name", "firm", "--key", key, "--require", 1)
        need(wait(lambda: waiting("ledger-3"), 20), "nothing waits")
        s.kill("ledger-3")
        (s.home / "away").rename(s.store)
        need(wait(lambda: not waiting("ledger-1") and not waiting("ledger-2"), 40), "the others did not store it")
        s.stream(4, 5, "--stored")
        must("auditor", "revoke", "-c", s.c, "--name", "firm", "--require", 1)
        need(wait(lambda: filed()[-1] == (5, False), 20), f"the revocation was not stored: {filed()}")
        time.sleep(2)
        s.stream(6, 9, "--stored").kill(*s.ledgers)
        for name in s.ledgers if CONTROL else ("ledger-1", "ledger-2"):
            shutil.rmtree(s.c / name / "data")
        must("restore", "-c", s.c, "--absent", "firm", "--timeout", 3)
        if any(batch > 5 and counts for batch, counts in filed()):
            return f"firm was revoked after batch 5, and the store's newest trust file counts it again. By batch, and whether firm counts: {filed()}"


judge(trial)
