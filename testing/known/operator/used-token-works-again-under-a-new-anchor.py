"""A ledger node joins, the anchor is moved on the same day, and a second machine shows the used token. In the control it stays."""
import re
from libcontrol import *


def trial():
    with Far() as s:
        s.up()
        saved(s.submit(1))
        invited = s.invite("ledger")
        must("join", s.m / invited["name"], "--token", invited["token"])
        s.up()
        s.kill(*s.nodes, how=signal.SIGTERM)
        if not CONTROL:
            must("anchor", "found", "-c", s.c, "--store", s.home / "next-store")
            section = "[store]" + (s.c / "exchange/store.toml").read_text().partition("[store]")[2]
            for path in s.m.glob("*/node.toml"):
                path.write_text(re.sub(r"\[store\]\n(.+\n)*", section, path.read_text()))
        s.up()
        again = run("join", s.home / "second", "--token", invited["token"])
        if again.returncode == 0:
            return f"the used token gave a second machine {sorted(path.name for path in (s.home / 'second').glob('s*'))}"
        need("HTTP 410" in again.stderr, again.stderr)


judge(trial)
