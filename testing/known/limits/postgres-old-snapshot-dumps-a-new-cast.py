#!/usr/bin/env python3
"""Under the PostgreSQL recipe, a dump takes its snapshot at repeatable read, and then a migration gives the currency's type
a cast to json, which `entries` uses. In the control, the dump runs at read committed."""
import subprocess

from lib import CONTROL, judge, need
from postgres import Database


def trial():
    with Database() as db:
        db.sql("""create type coin as enum ('luna'); create table balances (user_id text, currency coin, amount numeric);
                  insert into balances values ('1', 'luna', 5)""")
        db.install(lambda entries: entries.replace('held.currency collate "C"', "to_jsonb(held.currency) #>> '{}'"))
        with subprocess.Popen(["psql", "-XAtq"], env=db.env, cwd="/", text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as dump:
            print(f"begin isolation level {'read committed' if CONTROL else 'repeatable read'}; select 1;", file=dump.stdin, flush=True)
            need(dump.stdout.readline(), "no snapshot")
            db.sql("""create function shown(coin) returns json return '"lunc"'::json; create cast (coin as json) with function shown""")
            assets, refusal = dump.communicate("select asset from rootbook.books(0);")
        if "LUNC" in assets:
            return "the books as of batch 0 have LUNC, which was then LUNA"
        need("LUNA" in assets or "changed" in refusal, refusal)


judge(trial)
