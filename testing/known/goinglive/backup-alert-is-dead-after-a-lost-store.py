"""A ledger has had backups. Its bucket is emptied, and the runbook's "The store or its anchor" mends that. The hourly backup then
fails, and the metrics behind `BackupOld` must move towards an alert. With --control the bucket is kept, and the same steps are taken.
The short retention only makes the ledger count its running time every few seconds, in place of every few minutes."""

import re
from lib import *


def gauges(s):
    text = "".join(str(s.call(name, "GET", "/metrics")[1], "utf-8") for name in s.ledgers)
    return [max(map(float, need(re.findall(rf"^rootbook_backup_{name}\S* (\S+)$", text, re.M), f"no backup_{name}"))) for name in ("age_seconds", "missing")]


def trial():
    with Site(bucket=True, apart=False) as s:
        backup = s.home / "backup"
        s.up().stream(1, 3)
        must("retention", "-c", s.c, "--keep", "10minutes", "--drop-older")
        must("backup", "-c", s.c, backup)
        last = 3

        def goes_on():
            nonlocal last
            last += 1
            s.stream(last, last)
            time.sleep(0.5)
            return any(gauges(s))

        need(wait(goes_on, 90), "the age does not grow even before the loss")
        must("backup", "-c", s.c, backup)
        s.kill(*s.ledgers, how=signal.SIGTERM)
        if CONTROL:
            must("anchor", "found", "-c", s.c)
        else:
            s.kill("minio")
            shutil.rmtree(s.home / "minio")
            s.start_minio()
            must("anchor", "found", "-c", s.c, "--lost")
        must("restore", "-c", s.c, backup)
        s.copy_out()
        s.kill("relay-1", "prover-1", how=signal.SIGTERM)
        s.up()
        must("retention", "-c", s.c, "--keep", "10minutes", "--drop-older")
        again = None if CONTROL else run("backup", "-c", s.c, backup)
        if not wait(goes_on, 100):
            return (f"100 s and {last} batches on, backup_age_seconds and backup_missing are {gauges(s)} on every ledger node, so BackupOld "
                    f"can never fire. The timer's backup exits {again and again.returncode}: {again and again.stderr[-260:]}")


judge(trial)
