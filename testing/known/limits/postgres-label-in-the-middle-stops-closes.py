#!/usr/bin/env python3
"""Under the PostgreSQL recipe, coins are listed one by one with `add value ... before 'OTHER'`.
In the control, they are added at the end."""
from lib import CONTROL, judge
from postgres import Database


def trial():
    with Database() as db:
        labels = ", ".join(f"'C{n}'" for n in range(300))
        db.sql(f"create type coin as enum ({labels}, 'OTHER'); create table balances (user_id text, currency coin, amount numeric)")
        db.install(lambda entries: entries.replace("held.currency", "held.currency::text"))
        for n in range(1, 31):
            db.sql(f"alter type coin add value 'NEW{n}'" + ("" if CONTROL else " before 'OTHER'"))
            if db.closes_have_stopped():
                return f"new label {n} stopped the closes"


judge(trial)
