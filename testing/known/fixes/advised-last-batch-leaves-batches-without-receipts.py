"""The only auditor stops for good at batch 3. At batch 503 another is enrolled and started, and the first is revoked, with
the flags that `revoke` advises so that every batch gets a receipt. With --control the newcomer starts after the revocation."""
from lib import *


def trial():
    with Site() as site:
        site.init(BOOKS, "--slice-bits", 2), configure(site, "ledger-1", QUICK_PIECES), site.up()
        save(site, 3), need(prove(site, 3).returncode == 0, "auditor-1 lags")
        site.kill("auditor-1"), save(site, 500, "--stored"), time.sleep(3)
        enrol(site, "next", keygen(site, "next", "--open"), "--open", "--require", 1)
        if not CONTROL:
            audit(site, "next", "rust"), need(wait(lambda: prove(site, 503).returncode == 0, 40), "it does not cosign")
        revoke = ("auditor", "revoke", "-c", site.dir, "--name", "auditor-1")
        advice = need(re.search(r"add (--last-batch .*)", run(*revoke).stderr), "revoke gave no advice")[1]
        done = run(*revoke, *advice.split())
        need(done.returncode == 0, done.stderr)
        if not CONTROL:
            site.kill("next", signal.SIGTERM)
        audit(site, "next", "rust"), save(site, 2)  # With its new files.
        if wait(lambda: prove(site, 4).returncode == 0, 65):
            return True, "batch 4 has a receipt"
        return False, f"after {advice}, which printed {done.stdout + done.stderr!r}: {prove(site, 4).stderr}"


main(trial)
