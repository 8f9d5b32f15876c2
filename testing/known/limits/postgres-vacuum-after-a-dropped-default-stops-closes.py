#!/usr/bin/env python3
"""The PostgreSQL recipe's `entries` reads the whole row. Before the install, the table got a column with a default, which was
then dropped. Then comes a `vacuum full`. In the control, the column keeps its default."""
from lib import CONTROL, judge
from postgres import Database


def trial():
    with Database() as db:
        db.sql("create table balances (user_id text, currency text, amount numeric); insert into balances values ('1', 'btc', 5)")
        db.sql("alter table balances add is_frozen boolean not null default false")
        if not CONTROL:
            db.sql("alter table balances alter is_frozen drop default")
        db.sql("create function net(held balances) returns numeric immutable return held.amount")
        db.install(lambda entries: entries.replace("held.amount", "net(held)"))
        db.sql("vacuum full balances")
        if db.closes_have_stopped():
            return "vacuum full stopped the closes"


judge(trial)
