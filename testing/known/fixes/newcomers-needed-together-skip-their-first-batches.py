"""The manual's way to real auditors: three are enrolled, and the trial one is revoked with a demand of two thirds. The three
start 400 batches later, with their newest files. No fault. With --control all three are demanded."""
from lib import *
NAMES = ("first", "second", "third")


def trial():
    with Site() as site:
        site.init(BOOKS, "--slice-bits", 2), configure(site, "ledger-1", QUICK_PIECES), site.up()
        save(site, 3), need(prove(site, 3).returncode == 0, "auditor-1 lags")
        for name in NAMES:
            enrol(site, name, keygen(site, name, "--open"), "--open", "--require", 1)
        done = run("auditor", "revoke", "-c", site.dir, "--name", "auditor-1", "--require", 3 if CONTROL else 2)
        need(done.returncode == 0, done.stderr), site.kill("auditor-1")
        save(site, 400, "--stored"), time.sleep(8)
        for name in NAMES:
            audit(site, name, "rust")
        need(wait(lambda: prove(site, 403).returncode == 0, 60), "they do not cosign")
        if wait(lambda: prove(site, 4).returncode == 0, 65):
            return True, "batch 4 has a receipt"
        return False, prove(site, 4).stderr


main(trial)
