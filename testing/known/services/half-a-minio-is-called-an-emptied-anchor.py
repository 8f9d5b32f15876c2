"""MinIO runs on four servers. One is down for five batches. It comes back as two others go down, and no disk is lost.
In the control the first stays down too, so that MinIO answers 503."""
import re

from four_servers import OnFourServers
from lib import *


def trial():
    with OnFourServers(bucket=True, apart=False, disk="size=2g") as s:
        s.up().stream(1, 5, "--stored").kill("minio-3")
        s.stream(6, 10, "--stored").kill("minio-1", "minio-2")
        if not CONTROL:
            s.start_server(3)

        def detail():
            code, status = s.call("ledger-1", "GET", "/v1/status", timeout=2)
            return code == 200 and status.get("detail") or ""
        if advice := wait(lambda: re.search(r"`rootbook (anchor found .*)`", detail()), 40):
            return f"the anchor is sound, and `status` says: {advice.string}"
        need(s.put(11, "alice,BTC,1\n", 3)["outcome"] != "saved", "a batch was saved")


isolate()
judge(trial)
