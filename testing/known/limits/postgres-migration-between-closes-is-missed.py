#!/usr/bin/env python3
"""Between two closes of the PostgreSQL recipe, an enum's label is added, traded in and renamed.
In the control, it keeps its name."""
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from lib import CONTROL, judge, need

RECIPE = Path(__file__).resolve().parents[3] / "clients/postgres"


def trial():
    servers = need(sorted(Path("/usr/lib/postgresql").glob("*/bin")), "no PostgreSQL")[-1]
    db = Path(tempfile.mkdtemp(prefix="rootbook-db-"))
    owner = []
    if os.geteuid() == 0:
        owner = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups"]
        shutil.chown(db, "postgres")
    env = {"PATH": f"{servers}:{os.environ['PATH']}", "PGHOST": str(db), "PGUSER": "postgres"}

    def call(*words):
        return subprocess.run(words, env=env, cwd="/", capture_output=True, text=True)

    def sql(text):
        done = call("psql", "-XAtqc", text)
        need(done.returncode == 0, done.stderr)
        return done.stdout.strip()

    call(*owner, "initdb", "--auth", "trust", "-E", "UTF8", "--no-locale", "-U", "postgres", db)
    call(*owner, "pg_ctl", "-D", db, "-l", db / "log", "-o", f"-k {db} -c listen_addresses=", "start")
    try:
        sql("create type coin as enum (); create table balances (user_id text, currency coin, amount numeric)")
        sql((RECIPE / "entries.sql").read_text().replace("held.currency", "held.currency::text"))
        sql((RECIPE / "batches.sql").read_text())
        sql("select rootbook.close()")
        sql("alter type coin add value 'LUNA'")
        sql("insert into balances values ('1', 'LUNA', 5)")
        if not CONTROL:
            sql("alter type coin rename value 'LUNA' to 'LUNC'")
        closed = call("psql", "-XAtqc", "select rootbook.close()")
        sent = call("psql", "-XAtqc", "select lines from rootbook.next_lines(0, rootbook.closed_ms(0))")
        if closed.returncode or sent.returncode:
            need(not CONTROL, closed.stderr + sent.stderr)
            return None
        asset, held = json.loads(sent.stdout.splitlines()[1])["asset"], sql("select currency from balances")
        if asset != held:
            return f"the batch has 5 {asset}, and the table 5 {held}"
    finally:
        call(*owner, "pg_ctl", "-D", db, "-m", "immediate", "stop")
        shutil.rmtree(db, ignore_errors=True)


judge(trial)
