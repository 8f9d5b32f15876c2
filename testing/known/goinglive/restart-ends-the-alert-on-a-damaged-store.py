"""The only copy of some old cosignatures is damaged, and the ledger node finds that, so `StoreDamaged` fires. The node is restarted,
as for an upgrade. The metric must come back. A slow scrub stands for a large store. With --control there is no restart."""

import re
from lib import *


def faults(s):
    status, text = s.call("ledger-1", "GET", "/metrics")
    return status == 200 and any(map(float, re.findall(r"(?m)^rootbook_store_faults\S* (\S+)$", str(text, "utf-8"))))


def trial():
    with Site(ledgers=1) as s:
        s.set("ledger-1", "scrub_pause_ms = 2000\nscrub_bytes_per_s = 1000000", "settings.keeper")
        s.up().stream(1, 420, "--stored").level()
        packs = need(wait(lambda: list((s.store / "kept/cosignatures" / number(64)).glob("*")), 70), "no cosignatures were stored")
        for pack in packs:
            flip(pack)
        need(wait(lambda: faults(s), 190), "the damage was not found")
        time.sleep(5)
        need(faults(s), "it was mended")
        if not CONTROL:
            s.kill("ledger-1", how=signal.SIGTERM)
            s.up()
        if not wait(lambda: faults(s), 30):
            check = run("check", s.c, "--store")
            need(check.returncode == 1, "it was mended")
            return f"30 s after the restart store_faults is still 0, though `check --store` says: {check.stdout.splitlines()[-1][:60]}"


judge(trial)
