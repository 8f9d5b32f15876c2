"""All links are ended as the runbook says: 1second, and then the usual time. A proof server is cut off between the two. Once its lease is over, it
may say 503 to a link that was issued since, but not that it has expired. In the control the cut begins after the second command."""
from lib import *


def trial():
    with Site() as s:
        s.up()
        must("links", "-c", s.c, "--last", "1second")
        time.sleep(2)
        if not CONTROL:
            s.pause("prover-1")
        must("links", "-c", s.c, "--last", "1day")
        good, issued = must("key", "-c", s.c, "alice").stdout.strip(), time.monotonic()
        if CONTROL:
            need(wait(lambda: "1000" in s.prove_with(good).stdout, 20), "the link never worked")
            s.pause("prover-1")
        # A pause, and then the end of all else, look to it like a cut.
        s.kill(*(name for name in s.nodes if name != "prover-1"))
        s.store.rename(s.home / "store")
        s.resume("prover-1")
        time.sleep(issued + 61 - time.monotonic())
        proved = s.prove_with(good)
        if "has expired" in proved.stderr:
            ready = answers(int(s.members["prover-1"]["public_url"].rstrip("/").rsplit(":", 1)[1]), "/readyz")
            return f"a link of a day, 61 s old, gets: {proved.stderr} /readyz is {'200' if ready else 'not 200'}"
        need("1000" in proved.stdout or "cut off" in proved.stderr, proved.stderr)


judge(trial)
