# shellcheck shell=bash
# Upgrades of the recipe and of the server.

faults=(
  an_upgraded_server
  a_repacked_database
  upgrading_the_batches
  upgrading_with_an_older_snapshot
  upgrading_as_another_role
  upgrading_from_76499c28
  upgrading_from_19374bec
  taking_the_new_entries
  upgrading_from_2124f31e
  upgrading_from_dcf91ee
  upgrading_after_a_migration
  upgrading_without_a_superuser
  a_migration_before_the_first_close_of_a_copy
)

# A dump stands in for `pg_upgrade`, which makes its catalog from one.
an_upgraded_server() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  createdb upgraded
  pg_dump | psql --quiet --set ON_ERROR_STOP=1 upgraded >/dev/null
  PGDATABASE=upgraded
  close
  is_noticed 'alter table luna disable trigger user; alter table luna enable trigger user'
}

# `pg_repack` takes every table that has a unique index on columns that are not null. This begins with such a key.
a_repacked_database() {
  create_table
  step 1 >/dev/null 2>&1
  close
  sql 'alter table rootbook.batches drop constraint if exists batches_pkey, add primary key (id)'
  step 8 >/dev/null 2>&1
  [[ -z $(sql "select 1 from pg_index join pg_attribute on attrelid = indrelid and attnum = any (indkey)
               where indrelid = 'rootbook.batches'::regclass and indisunique and attnotnull") ]]
  fails_with 'duplicate key' sql 'insert into rootbook.batches select * from rootbook.batches'
}

# The table is first put as the last release made it, with one row that another database closed.
upgrading_the_batches() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'drop function rootbook.close; alter table rootbook.batches alter snapshot type pg_snapshot using snapshot::pg_snapshot, add primary key (id)'
  sql 'insert into rootbook.batches values (0, pg_current_snapshot(), now())'
  sql "insert into rootbook.batches values (1, pg_current_snapshot(), now(), '3'); update balances set amount = 0"
  step 8 >/dev/null 2>&1
  [[ $(sql 'select count(*) from rootbook.books(0)') == 16 ]]
  fails_with 'closed in another database' sql 'select rootbook.snapshot(1)'
}

# A batch closes while the upgrade waits for its locks.
upgrading_with_an_older_snapshot() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'drop function rootbook.close; alter table rootbook.batches alter snapshot type pg_snapshot using snapshot::pg_snapshot'
  start_job_on rootbook.batches 'insert into rootbook.batches values (0, pg_current_snapshot(), now())'
  PGOPTIONS='-c default_transaction_isolation=repeatable\ read' behind_the_job '' step 8 >/dev/null 2>&1
  [[ $(sql 'select count(*) from rootbook.books(0)') == 16 ]]
}

# The last release had no `rootbook.settings`, so the upgrade makes it.
upgrading_as_another_role() {
  create_owner installer
  local -x PGOPTIONS='-c role=installer'
  create_table
  step 1 >/dev/null 2>&1
  sql 'drop table rootbook.settings cascade' 2>/dev/null
  PGOPTIONS='' fails_with 'run this as the role installer' step 8
  step 8 >/dev/null 2>&1
  sql 'update balances set amount = 1'
  close
}

use_release() {
  sql 'drop schema rootbook_migrations cascade' 2>/dev/null
  git -C "$recipe" show "$1:./batches.sql" >batches.sql
  git -C "$recipe" show "$1:./entries.sql" >entries.sql
  if git -C "$recipe" cat-file -e "$1:./migrations.sql" 2>/dev/null; then
    git -C "$recipe" show "$1:./migrations.sql" >migrations.sql
    step 0 >/dev/null 2>&1
  fi
}
upgrade() {
  cp "$recipe"/{batches,migrations}.sql .
  PGUSER=postgres step 0
  step 8
}

# Changes wait in a closed batch and in the open one, and trades go on. `follow` must send them all, with no `mend`.
upgrade_under_trades_from() {
  use_release "$1"
  go_live 'partition by list (currency)'
  echo "update balances set amount = amount + 1 where user_id = '2'" >trade.sql
  pgbench --no-vacuum --rate 100 --time 600 --file trade.sql >/dev/null &
  local trading=$!
  sql "update balances set amount = 8 where user_id = '3'"
  close
  sql "update balances set amount = 9 where user_id = '4'"
  await '[[ $(sql "select 1 from rootbook.changes where account::int = 2") ]]'
  upgrade >/dev/null 2>&1
  close
  kill -- "-$trading"
  await "[[ -z \$(sql \"select 1 from pg_stat_activity where application_name = 'pgbench'\") ]]"
  catch_up
  is_noticed 'alter table luna disable trigger user; alter table luna enable trigger user'
}
upgrading_from_76499c28() { upgrade_under_trades_from 76499c28; }
upgrading_from_19374bec() { upgrade_under_trades_from 19374bec; }
upgrading_from_2124f31e() { upgrade_under_trades_from 2124f31e; }
upgrading_from_dcf91ee() { upgrade_under_trades_from dcf91ee; }

taking_the_new_entries() {
  use_release 76499c28
  go_live
  upgrade >/dev/null 2>&1
  cp "$recipe/entries.sql" .
  step 1 >/dev/null 2>&1
  sql "update balances set amount = 8 where user_id = '3'"
  close
  ./mend c >/dev/null
  catch_up
  [[ $(sql "select tgnargs from pg_trigger where tgname = 'rootbook'") == 0 ]]
}

# What the release had noticed, in either of its ways, must still stop `follow`.
upgrading_after_a_migration() {
  use_release 2124f31e
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  close
  sql "create table doge partition of balances for values in ('doge'); insert into balances values ('1', 'doge', 5); drop table doge"
  close
  sql 'alter table luna disable trigger user; alter table luna enable trigger user'
  upgrade >/dev/null 2>&1
  fails_with 'batch 1 may lack changes' sql 'select rootbook.next_lines(0, rootbook.closed_ms(0))'
  fails_with 'batch 2 may lack changes' sql 'select rootbook.next_lines(1, rootbook.closed_ms(1))'
}

upgrading_without_a_superuser() {
  sql "create role plain login; alter database $PGDATABASE owner to plain; grant create on schema public to plain"
  use_release 2124f31e
  local -x PGUSER=plain
  create_table
  step 1 >/dev/null 2>&1
  cp "$recipe/batches.sql" .
  fails_with 'must first install migrations.sql for the role plain' step 8
  fails_with 'permission denied to create event trigger' step 0
  is_harmless 'update balances set amount = 1'
  OWNER=plain upgrade >/dev/null 2>&1
  # Only the first needs one.
  step 8 >/dev/null 2>&1
  is_harmless 'update balances set amount = 2'
  [[ $(sql 'select sum(balance) from rootbook.books(0)') == 16 ]]
}

a_migration_before_the_first_close_of_a_copy() {
  sql "create type coin as enum ('luna')"
  install_with coin held.currency::text
  createdb restored
  pg_dump | psql --quiet --set ON_ERROR_STOP=1 restored >/dev/null
  PGDATABASE=restored
  is_noticed "alter type coin rename value 'luna' to 'lunc'"
}
