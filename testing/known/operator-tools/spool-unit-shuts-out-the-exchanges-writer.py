#!/usr/bin/env python3
"""The submitter runs as the package runs it: its own user, and the unit's UMask, on a spool made as tmpfiles makes it.
Another user in its group then adds a batch, as the guide says. It needs root, and reads the package's files
from `packaging/systemd/` if it is started in a checkout.

`--control` gives the submitter the umask 007.
"""
import re
from lib import *

SERVICE, WRITER, GROUP = 64001, 64002, 64001


def packaged(name, otherwise):
    path = Path("packaging/systemd") / name
    return path.read_text() if path.exists() else otherwise


def trial():
    need(os.geteuid() == 0, "it needs root")
    masks = re.findall(r"^UMask=(\d+)", packaged("rootbook-spool.service", "UMask=0077"), re.M)
    mask = 0o007 if CONTROL else int((masks or ["022"])[-1], 8)
    folders = re.findall(r"^d /var/spool/rootbook(\S*) (\d+)", packaged("rootbook.tmpfiles", "d /var/spool/rootbook 2770"), re.M)
    with Site("--slice-bits", 2, relays=1, provers=1, auditors=1) as site:
        site.up()
        site.home.chmod(0o755)
        program, spool = shutil.copy(BIN, site.home / "rootbook"), site.home / "spool"
        for under, mode in folders:
            os.mkdir(f"{spool}{under}")
            os.chown(f"{spool}{under}", SERVICE, GROUP)
            os.chmod(f"{spool}{under}", int(mode, 8))
        system("chown", "-R", f"{SERVICE}:{GROUP}", site.x)
        site.spawn("spool", "spool", "follow", "-c", site.x, spool, program=program, user=SERVICE, group=GROUP, extra_groups=[], umask=mask)
        need(wait((spool / ".lock").exists, 10), site.log("spool"))
        added = run("spool", "add", spool, "-", "--id", 1, input="account,asset,change\nu1,BTC,1\n",
                    program=program, user=WRITER, group=WRITER, extra_groups=[GROUP], umask=0o022)
        if added.returncode:
            return f"`spool add` by a member of the group exits {added.returncode}: {added.stderr.strip()}"
        need(wait((spool / "saved/1.csv").exists, 20), site.log("spool"))


judge(trial)
