"""A retention is shortened by mistake, set back, and the ledger is restored from a backup, with the followers left running as the manual says.
Once every node is ready, `retention` says that the history starts at 0. In the control the relay is restarted after the restore."""
from lib import *


def trial():
    with Site(apart=False) as s:
        s.x, backup = s.c, s.home / "backup"
        s.up().stream(1, 200, "--stored")
        must("backup", "-c", s.c, backup)
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        need(wait(lambda: s.floor() == 100, 60), "nothing expired")
        must("retention", "-c", s.c, "--keep", "90days")
        must("backup", "-c", s.c, backup)
        need(wait(lambda: "no longer kept" in run("totals", "-c", s.c, "--batch", 20).stderr, 30), "batch 20 is still kept")
        s.kill(*s.ledgers)
        must("restore", "-c", s.c, backup)
        if CONTROL:
            s.kill("relay-1")
        s.up()
        need(wait(lambda: ask("retention", "-c", s.c).get("from") == 0, 60), "the history is not back")
        began, refusals = time.monotonic(), []
        while time.monotonic() < began + 5:
            for command in "totals", "rebuild":
                if "no longer kept" in (said := run(command, "-c", s.c, "--batch", 20).stderr):
                    refusals.append((round(time.monotonic() - began, 1), command, said))
            time.sleep(0.2)
        if refusals:
            return f"{len(refusals)} refusals, from {refusals[0]} to {refusals[-1]}; the history now starts at {s.floor()}"


judge(trial)
