#!/usr/bin/env python3
"""A proof server halts on a mock ledger's wrong batch 4, and goes on proving batches 0 to 3. Its machine then reboots.
In the control it does not."""
from lib import *
from liar import TAGS, Liar


def trial():
    with Site("--slice-bits", 1, ledgers=1) as s:
        def ask(batch):
            link = http.client.HTTPConnection(s.members["prover-1"]["public_url"].partition("//")[2], timeout=5)
            link.request("POST", "/v1/proofs", json.dumps({"tags": [TAGS[0].hex()], "batch": batch}))
            reply = link.getresponse()
            return reply.status, reply.read()[:120]

        liar = Liar(s)
        for n in range(3):
            liar.publish({TAGS[0]: (0, 1 + n)})
        liar.serve()
        s.wipe("relay-1", "prover-1")
        s.start("relay-1", "prover-1")
        s.level(batch=3)
        need(wait(lambda: "pinned batch=0" in s.log("prover-1"), 10), "genesis is not pinned")
        liar.publish({TAGS[0]: (0, 9)}, in_truth={TAGS[0]: (0, 9), TAGS[2]: (0, 0)})
        is_halted = lambda: s.status()["prover-1"]["state"] == "halted"
        need(wait(is_halted, 10) and ask(3)[0] == 200, "it does not halt and go on proving")
        if not CONTROL:
            s.kill("prover-1")
            s.start("prover-1")
            need(wait(is_halted, 10), "it does not start")
        if not wait(lambda: ask(3)[0] == ask(0)[0] == 200, 10):
            return f"the last sound root gives {ask(3)}, and the pin of genesis {ask(0)}"


judge(trial)
