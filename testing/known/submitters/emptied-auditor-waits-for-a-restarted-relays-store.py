"""The store is away, and roots and receipts go on. The relay restarts. Then the only auditor, which is level, loses its disk and
starts again at once. With --control the relay keeps running."""
from lib import *


def trial():
    with Site("--anchor", "anchor", bucket=True, apart=False, ledgers=1, slice_bits=6) as s:
        need(s.up().stream(1, 300).has_receipt(300, 30), "no first receipt")
        time.sleep(6)
        s.kill("minio")
        if not CONTROL:
            s.kill("relay-1", how=signal.SIGTERM)
            s.start("relay-1")
            time.sleep(3)
        need(s.stream(301, 303).has_receipt(303, 20), "no receipt without the store")
        s.kill("auditor-1", how=signal.SIGTERM)
        shutil.rmtree(s.m / "auditor-1/data")
        s.start("auditor-1")
        if not s.stream(304, 305).has_receipt(305, 45):
            said = s.log("auditor-1").splitlines()[-1][-130:]
            s.start_minio()
            need(s.has_receipt(305, 60), "it does not cosign with the store either")
            return f"no receipt for 45 s, until the store was back: {said}"


judge(trial)
