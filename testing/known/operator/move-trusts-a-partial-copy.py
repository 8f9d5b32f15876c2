"""To shorten the stop, an operator copies the store with a tool, which is cut short between a pin's manifest and its parts.
`anchor found --store` onto that copy says that all is kept, and never copies those parts. In the control the new place is empty."""
from lib import *


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, other = s.c, s.home / "other"
        s.up().stream(1, 200, "--stored").level()
        must("pin", "-c", s.c, "--batch", 20, "--keep", "9years")
        must("retention", "-c", s.c, "--keep", "1s", "--drop-older")
        need(wait(lambda: s.floor() > 20, 40), "nothing expired")
        must("retention", "-c", s.c, "--keep", "9years")
        need(wait(lambda: s.prove(20).returncode == 0, 30), "the pin has no receipt")
        s.kill(*s.nodes)
        if not CONTROL:
            # In the order of their names, as `rsync` and `aws s3 sync` go.
            cut = s.store / "kept/snapshots" / number(20) / "manifest"
            for file in sorted((it for it in s.store.rglob("*") if it.is_file() and str(it) <= str(cut)), key=str):
                (to := other / file.relative_to(s.store)).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(file, to)
        moved = run("anchor", "found", "-c", s.c, "--store", other)
        if moved.returncode:
            need(not CONTROL, moved.stderr)
            return
        s.up()
        if not wait(lambda: s.prove(20).returncode == 0, 20):
            return f"the move exits 0, warns {moved.stderr!r}, and the pinned batch then gives: {s.prove(20).stderr}"


judge(trial)
