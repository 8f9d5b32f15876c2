#!/usr/bin/env python3
"""The exchange writes statements before and after a batch of one row. In the control, the auditor writes them."""
from lib import *


def trial():
    crowd = "".join(f"user{number},BTC,1\n" for number in range(5000))
    with Site(books=BOOKS + crowd) as s:
        s.up()
        saved(s.submit(1, "alice,BTC,123\n"))
        s.level(batch=1)
        writer = ["--auditor", s.m / "auditor-1"] if CONTROL else ["-c", s.c]
        slices = []
        for batch in 0, 1:
            out = s.home / f"{batch}.json"
            done = run("totals", *writer, "--batch", batch, "--out", out)
            if "--reveal-balances" in done.stderr and done.returncode != 0:
                return None
            need(done.returncode == 0, done.stderr)
            opening = json.loads(out.read_text())["opening"] or {"slices": []}
            slices.append([int(one["totals"][-64:], 16) for one in opening["slices"]])
        if [after - before for before, after in zip(*slices) if after != before] == [123 * 10**18]:
            return "whoever sees which path changed learns that it gained 123 BTC"


judge(trial)
