"""Two people demand a cosignature from a group. `control sign` is killed once its first record is in force. Two batches follow that nobody
of the group cosigns, and then it is repeated. In the control, it is not killed."""
from lib import *


def trial():
    with Site(auditors=3, ledgers=1) as s:
        s.up().stream(1, 1).level()
        people = People(s)
        trust = json.loads((s.c / "trust.json").read_text())
        trust["auditors"][2]["groups"] = ["makers"]
        trust["require"].append({"at_least": 1, "group": "makers"})
        (s.home / "edited.json").write_text(json.dumps(trust))
        sign = ["control", "sign", "-c", s.c, proposal(people.run("ann", "control", "apply", "-c", s.c, s.home / "edited.json"))]
        s.kill("auditor-3")
        job = s.spawn("sign", [BIN, *sign], {"ROOTBOOK_SIGNER": str(s.home / "bo.pem")})
        while job.poll() is None and (CONTROL or "makers" not in (s.c / "trust.json").read_text()):
            time.sleep(0.001)
        job.kill()
        need(job.wait() == (0 if CONTROL else -9), "the kill came too late")
        need(wait(lambda: "makers" in (s.m / "prover-1/trust.json").read_text(), 20), "the proof server lacks the demand")
        s.stream(2, 3)
        people.must("bo", *sign)
        if (got := s.prove(3)).returncode == 0:
            (s.home / "receipt.json").write_text(got.stdout)
            if run("verify", s.home / "receipt.json", "--trust", s.c).returncode == 0:
                return "batch 3 came after the demand was in force, has no cosignature from the group, and verifies under the published files"


judge(trial)
