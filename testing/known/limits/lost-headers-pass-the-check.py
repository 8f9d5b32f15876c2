#!/usr/bin/env python3
"""The store loses the object with its oldest 2,048 headers, whose batches are past the retention. In the control, it is damaged instead."""
from lib import *


def trial():
    with Site() as s:
        s.up().stream(1, 2300)
        must("retention", "-c", s.c, "--keep", "2s")
        headers = s.c / "store/forever/headers/000000/000/000"
        has_expired = lambda: json.loads(must("retention", "-c", s.c, "--json").stdout)["from"] > 2048
        need(wait(lambda: has_expired() and headers.exists(), 60), "the floor does not rise")
        s.kill(*s.nodes)
        headers.unlink()
        if CONTROL:
            headers.write_text("damaged")
        if (done := run("check", s.c, "--store")).returncode == 0:
            return f"headers are lost, but check says: {done.stdout.strip()}"
        need("forever/headers" in done.stdout, done.stdout + done.stderr)


judge(trial)
