"""`auditor enrol --replaces` is killed once the old auditor is shut out, and is typed again three batches later. In the control it is not killed."""
from lib import *


def trial():
    with Site(ledgers=1, apart=False) as s:
        s.up().stream(1, 3, "--stored")
        need(s.has_receipt(3, 20), "no receipt")
        folder = s.home / "firm"
        key = next(it for it in ask("auditor", "keygen", folder, "--name", "firm", "--open").values() if len(str(it)) == 64)
        words = "auditor", "enrol", "-c", s.c, "--name", "firm", "--key", key, "--open", "--replaces", "auditor-1"
        first = s.spawn("enrol", [BIN, *words])
        need(wait(lambda: "closed a revoked member" in s.log("relay-1"), 30), "the old auditor was not shut out")
        if CONTROL:
            need(first.wait(60) == 0, s.log("enrol"))
        else:
            first.kill()
            need(first.wait() != 0, "it had finished")
        s.stream(4, 6, "--stored")
        again = run(*words)
        if again.returncode:
            need(run(*words).returncode, "the third run passed")
            need(not s.has_receipt(6, 5), "the old auditor has caught up")
            return f"auditor-1 runs but is shut out, no new batch gets a receipt, and each repeat says: {again.stderr}"


judge(trial)
