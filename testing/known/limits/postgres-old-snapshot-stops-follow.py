#!/usr/bin/env python3
"""Under the PostgreSQL recipe, a trade takes its snapshot at repeatable read before `watch()`, and writes to the new partition
after the batch that `mend` would skip to. In the control, it runs at read committed."""
import subprocess

from lib import CONTROL, judge, need
from postgres import Database


def trial():
    with Database() as db:
        db.sql("create table balances (user_id text, currency text, amount numeric) partition by list (currency)")
        db.install()
        db.sql("create table usdt partition of balances for values in ('usdt')")
        with subprocess.Popen(["psql", "-XAtq"], env=db.env, cwd="/", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as trade:
            print(f"begin isolation level {'read committed' if CONTROL else 'repeatable read'}; select 1;", file=trade.stdin, flush=True)
            need(trade.stdout.readline(), "no snapshot")
            db.sql("call rootbook.watch()")
            mended = db.sql("select rootbook.close()")
            trade.communicate("insert into balances values ('2', 'usdt', 1); commit;")
        need(db.sql("select count(*) from usdt") == "1", "no trade")
        db.sql("select rootbook.close()")
        if db.fails_with("may lack changes", f"select rootbook.next_lines({mended}, rootbook.closed_ms({mended}))"):
            return "follow would stop again, though no change is missing"


judge(trial)
