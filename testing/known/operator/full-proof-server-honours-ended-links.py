"""A proof server's folder is on a full file system when links begin to expire. Its `data/` has room. In the control both have."""
from liblinks import *


def trial():
    with Far() as s:
        folder = s.m / "prover-1"
        shutil.move(folder / "data", s.home / "volume")
        s.mount(folder, "size=1m")
        (folder / "data").symlink_to(s.home / "volume")
        s.up()
        saved(s.submit(1))
        old = link(s)
        need(shows(s, old), "the link never worked")
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler"], capture_output=True)
        must("links", "-c", s.c, "--last", "1s")
        time.sleep(10)
        saved(s.submit(2))
        if shows(s, old):
            return f"10 s after `links --last 1s`, a link with no token shows the newest balance, and the server is {s.status()['prover-1']['state']}"


isolate()
judge(trial)
