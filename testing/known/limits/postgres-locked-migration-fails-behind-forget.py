#!/usr/bin/env python3
"""A migration follows the README: it begins with `lock table balances`, and calls watch(). A trade queues behind it, and step 5's
`forget` is still running for 2 s. In the control no `forget` runs."""
import subprocess
import time

from lib import CONTROL, judge
from postgres import Database


def trial():
    with Database() as db:
        job = lambda text: subprocess.Popen(["psql", "-XAtqc", text], env=db.env, cwd="/", text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        db.sql("create table balances (user_id text, currency text, amount numeric) partition by list (currency);"
               "create table rest partition of balances default; create table btc (like balances); insert into balances values ('1', 'luna', 5)")
        db.install()
        closer = subprocess.Popen(["psql", "-XAtq"], env=db.env, cwd="/", text=True, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        print(r"select rootbook.close() \watch 0.5", file=closer.stdin, flush=True)
        jobs = [] if CONTROL else [job("call rootbook.forget(0); select pg_sleep(2)")]  # As long as a day's changes take.
        time.sleep(0.2)
        migration = job("lock table balances; alter table balances attach partition btc for values in ('btc'); select pg_sleep(0.7); call rootbook.watch()")
        time.sleep(0.2)
        jobs.append(job("update balances set amount = 6"))
        said = migration.communicate(timeout=30)[1]
        closer.kill(), closer.wait(), [it.wait() for it in jobs]
        if migration.returncode:
            return f"the migration was rolled back: {said}"


judge(trial)
