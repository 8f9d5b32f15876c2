#!/usr/bin/env python3
"""Between two closes of the PostgreSQL recipe, an enum's label is added, traded in and renamed.
In the control, it keeps its name."""
import json

from lib import CONTROL, judge, need
from postgres import Database


def trial():
    with Database() as db:
        db.sql("create type coin as enum (); create table balances (user_id text, currency coin, amount numeric)")
        db.install(lambda entries: entries.replace("held.currency", "held.currency::text"))
        db.sql("alter type coin add value 'LUNA'")
        db.sql("insert into balances values ('1', 'LUNA', 5)")
        if not CONTROL:
            db.sql("alter type coin rename value 'LUNA' to 'LUNC'")
        closed = db.attempt("select rootbook.close()")
        sent = db.attempt("select lines from rootbook.next_lines(0, rootbook.closed_ms(0))")
        if closed.returncode or sent.returncode:
            need(not CONTROL, closed.stderr + sent.stderr)
            return None
        asset, held = json.loads(sent.stdout.splitlines()[1])["asset"], db.sql("select currency from balances")
        if asset != held:
            return f"the batch has 5 {asset}, and the table 5 {held}"


judge(trial)
