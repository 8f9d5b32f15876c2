"""The reader's key is changed in the bucket, and the proof server's store-reader.env is not. It must prove the past all the same, or
else show it to the operator: in `status`, or in the metrics behind `StoreFailing`. With --control its key is right."""

import re
from lib import *


def trial():
    with Site(bucket=True) as s:
        if not CONTROL:
            s.variables["prover-1"] = {"AWS_SECRET_ACCESS_KEY": "anothermadeupsecret"}
        s.up().stream(1, 200, "--stored").level()
        need(s.has_receipt(200, 30), "no receipt for the newest batch")
        link = ask("link", "-c", s.c, "alice", "BTC")["link"]
        as_user = lambda: run("prove", "alice", "BTC", "--batch", 3, "--url", s.members["prover-1"]["public_url"], "--trust", s.c / "trust.json", "--proof-key", link)
        if wait(lambda: as_user().returncode == 0, 40):
            return
        refusal, server = as_user().stderr, s.status()["prover-1"]
        metrics = str(s.call("prover-1", "GET", "/metrics")[1], "utf-8")
        is_failing = any(map(float, re.findall(r"(?m)^rootbook_store_(?:failing|stalled_seconds)\S* (\S+)$", metrics)))
        if server["state"] == "ready" and not server.get("detail") and not is_failing:
            return f"no past batch can be proved ({refusal}), but `status` has the server `ready` with no word, and no metric of `StoreFailing` is set"


judge(trial)
