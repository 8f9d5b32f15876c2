"""The store is away, and roots and receipts go on. The relay restarts. Then the only auditor, which is level, loses its disk and
starts again at once. With --control the relay keeps running."""

import shutil
from lib import *


def trial():
    with Site() as site:
        bucket = Bucket(site)
        site.init(*bucket.flags).up().save(300)
        has_receipt = lambda seconds: wait(lambda: run("prove", "-c", site.c, "u1", "BTC", "--batch", site.last).returncode == 0, seconds)
        need(has_receipt(30), "no first receipt")
        time.sleep(6), bucket.cut()
        if not CONTROL:
            site.stop("relay-1"), site.spawn("relay-1", BIN, "node", site.c / "relay-1"), time.sleep(3)
        site.save(3), need(has_receipt(20), "no receipt without the store")
        site.stop("auditor-1"), shutil.rmtree(site.c / "auditor-1/data")
        site.spawn("auditor-1", BIN, "node", site.c / "auditor-1"), site.save(2)
        if not has_receipt(45):
            said = site.log("auditor-1").splitlines()[-1][-130:]
            bucket.connect()
            need(has_receipt(60), "it does not cosign with the store either")
            return f"no receipt for 45 s, until the store was back: {said}"


judge(trial)
