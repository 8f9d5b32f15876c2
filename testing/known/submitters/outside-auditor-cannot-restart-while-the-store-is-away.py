"""The store is away, and roots and receipts go on. The only auditor, in Python (or KIND=typescript or rust), is stopped for
500 batches and started again. With --control the store stays. Run it from a checkout's root."""

import re
from lib import *

KIND = os.environ.get("KIND", "python")


def audit(site):
    own, given = site.home / "next", site.c / "next"
    if KIND == "rust":
        for file in "ca.pem", "roster.toml", "trust.json":
            shutil.copy(given / file, own)
        return site.spawn("next", BIN, "node", own)
    command = [os.environ["ROOTBOOK_PYTHON"], "-B", "-m", "rootbook"] if KIND == "python" else ["node", os.environ["ROOTBOOK_TS"]]
    site.spawn("next", *command, "audit", "--relay", site.members["relay-1"]["address"], "--ca", given / "ca.pem", "--trust", given / "trust.json",
               "--key", own / "key.pem", "--form", "open", "--data", own / "kept", env={"PYTHONPATH": str(Path("clients/python/src").resolve())})


def trial():
    with Site() as site:
        bucket = Bucket(site)
        site.init(*bucket.flags).up().save()
        prove = lambda: run("prove", "-c", site.c, "u1", "BTC", "--batch", site.last)
        has_receipt = lambda seconds: wait(lambda: prove().returncode == 0, seconds)
        need(has_receipt(30), "no first receipt")
        key = re.search("[0-9a-f]{64}", must("auditor", "keygen", site.home / "next", "--name", "next", "--open").stdout)[0]
        must("auditor", "enrol", "-c", site.c, "--name", "next", "--key", key, "--open", "--replaces", "auditor-1")
        site.stop("auditor-1"), audit(site), time.sleep(4), site.save(300)
        need(has_receipt(60), f"it does not cosign: {site.log('next')[-300:]}")
        if not CONTROL:
            bucket.cut()
        site.save(3)
        need(has_receipt(30), "no receipt without the store")
        site.stop("next"), site.save(500), time.sleep(2), audit(site)
        if not has_receipt(60):
            said = site.log("next").splitlines()[-1][:170]
            need(not CONTROL, said), bucket.connect()
            need(has_receipt(90), "it does not cosign with the store either")
            return f"no receipt for 60 s, until the store was back: {said}"


judge(trial)
