"""Batch 1 is pinned, the ledger goes on until no disk can rebuild that batch, and the store is lost. disasters.md says that
`anchor found --lost` names the pins that it ends. In the control a recent batch is pinned, which the disks can give back."""

from lib import *


def trial():
    with Site() as site:
        in_memory(site, "2g")
        site.init("--slice-bits", 2).up().save(310)
        batch = 305 if CONTROL else 1
        must("pin", "-c", site.c, "--batch", batch)
        time.sleep(10)
        site.stop(*site.names)
        shutil.rmtree(site.c / "store")
        found = must("anchor", "found", "-c", site.c, "--lost")
        said = [line for line in (found.stdout + found.stderr).splitlines() if "If you have a backup" not in line and "Wrote" not in line]
        site.up().save()
        has_lasted = wait(lambda: re.search(rf"^ +{batch} ", must("pins", "-c", site.c).stdout, re.M), 5)
        if not has_lasted and not any(re.search(r"\b(pin|hold|held)", line) for line in said):
            return f"the pin is gone, and the command said only: {said}"


own_mounts()
judge(trial)
