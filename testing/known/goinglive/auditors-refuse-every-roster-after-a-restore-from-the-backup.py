"""The limits are set after the last backup and the last copy of the cluster folder. Then the exchange loses every machine and its
bucket, and restores from those two. The outside auditor has run throughout. Later the operator renews the certificates, and the
relay restarts. With --control the limits are set before the backup and the copy."""

from lib import *

SERVERS = "ledger-1", "ledger-2", "ledger-3", "relay-1", "prover-1"


def trial():
    with Site(bucket=True) as s:
        s.up().stream(1, 3)
        limits, backup, kept = s.home / "limits.csv", s.home / "backup", s.home / "copy-of-c"
        limits.write_text("asset,most_in,most_out,most_owed,balanced\nBTC,500,500,,\n")
        need(s.has_receipt(3, 20), "no receipt at the start")
        if CONTROL:
            must("limits", "-c", s.c, "--set", limits)
        must("backup", "-c", s.c, backup)
        shutil.copytree(s.c, kept, ignore=shutil.ignore_patterns("data", "store", ".restoring"))
        if not CONTROL:
            must("limits", "-c", s.c, "--set", limits)
        time.sleep(5)

        s.kill(*SERVERS, "minio")
        for place in s.home / "minio", s.x, *(s.m / name for name in SERVERS):
            shutil.rmtree(place)
        copy(kept, s.c)
        s.start_minio()
        must("anchor", "found", "-c", s.c, "--lost")
        s.copy_out("relay-1", "prover-1")
        s.start("relay-1", "prover-1")
        need(wait(lambda: s.status().get("auditor-1", {}).get("batch") == 3, 30), "the auditor does not report to the new relay")
        must("restore", "-c", s.c, backup, "--absent", ",".join(SERVERS), "--timeout", 5)
        s.copy_out(*s.ledgers)
        s.start(*s.ledgers)
        s.level().stream(4, 5)
        need(s.has_receipt(5, 30), "no receipt after the restore")

        renewal = run("certificates", "renew", "-c", s.c)
        s.copy_out()
        s.kill("relay-1", how=signal.SIGTERM)
        s.start("relay-1")
        s.level(SERVERS).stream(6, 7)
        if not s.has_receipt(7, 45):
            refusal = [line for line in s.log("auditor-1").splitlines() if "cannot be kept" in line]
            return (f"`restore` exited 0 and `certificates renew` {renewal.returncode}, and no later batch has a receipt. "
                    f"The auditor is {s.status()['auditor-1']['state']}, and logs: {refusal[0].split(': ', 1)[1] if refusal else 'nothing'}")


judge(trial)
