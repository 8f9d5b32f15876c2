"""A folder anchor loses its index. The ledger starts and saves a batch. Later it loses its log, and again the ledger goes on. The
spare stays whole. After a `restore`, `anchor found` calls the anchor put back. In the control only the log is lost."""

from lib import *


def trial():
    with Site() as site:
        site.init("--slice-bits", 2).up().save(123)
        for lost in None if CONTROL else "index", "log", None, None:
            site.stop(*site.names, how=signal.SIGKILL)
            if lost:
                (site.c / f"store/anchor/000000000000.{lost}").unlink()
            site.up().save()
        site.stop(*site.names, how=signal.SIGKILL)
        must("restore", "-c", site.c)
        site.up()
        time.sleep(6)
        site.stop(*site.names, how=signal.SIGKILL)
        if (found := run("anchor", "found", "-c", site.c)).returncode:
            return found.stderr


judge(trial)
