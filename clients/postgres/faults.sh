# shellcheck shell=bash
# Cases for `test`, which sources this. Each has a database and a ledger of its own, and closes batches by hand.

faults=(
  another_batch_with_the_saved_id
  a_swapped_server_behind_a_pooler
  a_copy_with_batches_of_its_own
  a_copy_without_the_settings
  a_changed_partition
  a_change_that_is_undone_between_closes
  an_interrupted_detach
  a_new_meaning_for_the_same_rows
  a_new_meaning_that_is_undone
  a_change_that_is_undone_after_a_failed_close
  a_partition_that_came_and_went
  a_new_meaning_deep_in_a_type
  a_new_meaning_around_a_body
  a_rewritten_column_of_the_whole_row
  a_new_expression_in_one_partition
  a_column_that_was_added_with_a_default
  an_upgraded_server
  entries_with_a_lookup
  entries_with_a_changing_value
  sessions_with_other_formats
  a_virtual_column
  mending_under_other_names
  mending_with_a_list
  mending_accounts_with_odd_names
  a_swapped_table
  a_swapped_column
  a_table_that_has_left
  a_job_on_a_detached_partition
  a_job_on_a_former_child
  mending_during_a_migration
  mending_while_a_partition_is_detached
  founding_after_a_migration
  a_dump_from_before_a_stray_trade
  a_dump_that_waits_for_a_migration
  a_dump_with_an_older_snapshot
  a_dump_by_a_reader
  a_watch_with_an_older_snapshot
  a_watch_in_the_migration
  a_close_that_waits_for_a_lock
  a_repacked_database
  a_turkish_locale
  watching_during_a_dump
  installing_during_autovacuum
  watching_during_an_index_build
  watching_while_a_trade_waits_for_the_migration
  a_logical_replica
  upgrading_the_batches
  upgrading_with_an_older_snapshot
  upgrading_as_another_role
  hidden_rows
  a_server_that_falls_silent
  a_failed_dump
  a_killed_follow
  an_unfit_row
  entries_of_one_select
  a_large_transaction
  a_transaction_just_over_the_limit
  an_open_transaction_at_install
  forgetting_under_other_settings
)

sql() { psql -XAtq --set ON_ERROR_STOP=1 -c "$1"; }
close() { sql 'select rootbook.close()' >/dev/null; }
# fails_with WORDS COMMAND...
fails_with() {
  local said
  if said=$("${@:2}" 2>&1) || [[ $said != *"$1"* ]]; then
    echo "${*:2} should fail with \"$1\", but said: $said" >&2
    exit 1
  fi
}
create_table() {
  sql "create table balances (user_id text, currency text, amount numeric not null) ${1:-}"
  [[ -z ${1:-} ]] || sql "create table usdt partition of balances for values in ('usdt');
                          create table luna partition of balances for values in ('luna')"
  sql "insert into balances select n, 'usdt', 100 from generate_series(1, 15) as n union values (1, 'luna', 7)"
}
go_live() {
  create_table "$@"
  found_the_ledger
}
found_the_ledger() {
  step 1 >/dev/null 2>&1
  close
  init_flags=(--ledgers 1 --provers 1 --auditors 0 --max-rows 10)
  step 3 >/dev/null
  rootbook up c >up.log 2>&1 &
  await 'grep -qs ^ready up.log'
}
# Follows until the newest batch is saved, which must match the table with no help from the recipe.
catch_up() {
  ./follow c >/dev/null 2>follow.log &
  local following=$!
  close
  await '(($(saved) == $(newest)))'
  kill -- "-$following"
  wait "$following" || true
  sql 'copy (select user_id as account, currency as asset, amount as balance from balances) to stdout (format csv, header)' |
    rootbook reconcile -c c - --id "$(newest)" >/dev/null
}
follow_stops() { fails_with "$1" timeout 60 ./follow c; }

# As after a failover, the two batches with the saved id are both empty, and those before them differ.
another_batch_with_the_saved_id() {
  go_live
  echo account,asset,change >empty.csv
  for id in 1 2; do rootbook submit -c c empty.csv --id "$id" >/dev/null; done
  sql "update balances set amount = 0 where user_id = '2'"
  close && close && close
  follow_stops "was not shown to be this database's batch 2"
  (($(saved) == 2))
  ./mend c >/dev/null
  catch_up
  # An empty batch that stands in for another loses nothing.
  rootbook submit -c c empty.csv --id $(($(newest) + 1)) >/dev/null
  close
  catch_up
}

# A pooler keeps the connection open while the batch that was sent becomes another.
a_swapped_server_behind_a_pooler() {
  go_live
  timeout 60 ./follow c >follow.log 2>&1 &
  local following=$!
  close
  await '(($(saved) == 1))'
  sql "update rootbook.batches set closed_at = closed_at + '1 s', closed_by = pg_current_xact_id() where id = 1"
  if wait "$following"; then exit 1; fi
  grep -q 'another batch 1 than the one that was sent' follow.log
}

a_copy_with_batches_of_its_own() {
  create_table
  step 1 >/dev/null 2>&1
  close
  createdb second
  pg_dump | psql --quiet --set ON_ERROR_STOP=1 second >/dev/null
  PGDATABASE=second
  close
  fails_with 'closed in another database' sql 'select rootbook.snapshot(1)'
}

# As when logical replication copies only `balances`.
a_copy_without_the_settings() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'delete from rootbook.settings'
  fails_with 'have changed' close
  sql 'call rootbook.watch()'
  close
}

a_changed_partition() {
  go_live 'partition by list (currency)'
  fails_with 'delete the rows instead' sql 'truncate luna'
  for change in 'alter table balances detach partition luna' \
    "alter table balances attach partition luna for values in ('luna')" \
    'alter table luna disable trigger rootbook; update luna set amount = 8' 'drop table luna'; do
    sql "$change"
    fails_with 'partitions or triggers of balances have changed' close
    sql 'call rootbook.watch()'
    follow_stops 'may lack changes'
    ./mend c >/dev/null
    catch_up
  done
}

# Closes must fail until `watch` has marked a batch.
is_noticed() {
  sql "$1"
  fails_with 'have changed' close
  sql 'call rootbook.watch()'
  [[ $(sql "select lacks_changes from rootbook.batches where id = $(newest)") == t ]]
  close
}

a_change_that_is_undone_between_closes() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  close
  is_noticed 'alter table balances disable trigger user; update balances set amount = 1; alter table balances enable trigger user'
  is_noticed "alter table balances detach partition luna; update luna set amount = 2;
              alter table balances attach partition luna for values in ('luna')"
  # Upkeep is no such change.
  sql 'vacuum (full, freeze)'
  sql 'alter table balances add column note text; create index on balances (user_id); grant select on balances to public'
  close
}

an_interrupted_detach() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  close
  start_job_on balances
  sql 'alter table balances detach partition luna concurrently' 2>/dev/null 3>&- &
  local detaching=$!
  await '[[ $(sql "select 1 from pg_inherits where inhdetachpending") ]]'
  sql "select pg_cancel_backend(pid) from pg_stat_activity where query like 'alter table%concurrently'" >/dev/null
  if wait "$detaching"; then exit 1; fi
  exec 3>&-
  fails_with 'have changed' close
  fails_with FINALIZE sql 'call rootbook.watch()'
  is_noticed 'alter table balances detach partition luna finalize'
}

a_new_meaning_for_the_same_rows() {
  sql "create type coin as enum ('luna'); create table balances (user_id text, currency coin, amount numeric not null);
       create function code(currency coin) returns text return upper(currency::text)"
  sed -i 's/upper([^)]*)/code(held.currency)/' entries.sql
  step 1 >/dev/null 2>&1
  close
  sql "alter type coin add value 'ust'"
  close
  is_noticed "alter type coin rename value 'ust' to 'ustc'"
  is_noticed "create or replace function code(currency coin) returns text return 'X' || upper(currency::text)"
}

# Gives the table the type of its currency, and `entries` the expression for its asset.
install_with() {
  sql "create table balances (user_id text, currency $1, amount numeric not null)"
  sed -i "s/upper([^)]*)/$2/" entries.sql
  step 1 >/dev/null 2>&1
  close
}

upkeep_is_not_noticed() {
  local job
  for job in 'vacuum (full, freeze, analyze)' 'create index concurrently on balances (user_id)' 'reindex table concurrently balances' \
    'grant all on balances to public; grant select (amount, currency) on balances to public' \
    'grant execute on all functions in schema public, rootbook to public; grant usage on type coin to public' \
    'alter table balances alter amount set statistics 500' 'cluster balances using balances_user_id_idx'; do
    sql "$job"
    close
  done
  step 8 >/dev/null 2>&1
  close
  [[ -z $(sql 'select 1 from rootbook.batches where lacks_changes') ]]
}

a_new_meaning_that_is_undone() {
  local code='create or replace function code(currency coin) returns text return' trade="insert into balances values ('1', enum_first(null::coin), 5)"
  sql "create type coin as enum ('luna'); $code currency::text"
  install_with coin 'code(held.currency)'
  upkeep_is_not_noticed
  is_noticed "$code 'X' || currency::text; $trade; $code currency::text"
  is_noticed "alter type coin rename value 'luna' to 'lunc'; $trade; alter type coin rename value 'lunc' to 'luna'"
}

a_change_that_is_undone_after_a_failed_close() {
  sed -i "s/held.amount/(to_jsonb(held) ->> 'amount')::numeric/" entries.sql
  install_with text held.currency
  sql "alter table balances rename amount to units; insert into balances values ('1', 'luna', 5)"
  fails_with 'have changed' close
  is_noticed 'alter table balances rename units to amount'
}

a_partition_that_came_and_went() {
  go_live 'partition by list (currency)'
  sql "create table doge partition of balances for values in ('doge'); insert into balances values ('1', 'doge', 5)"
  sql 'alter table balances detach partition doge'
  close
  fails_with 'may lack changes' sql 'select rootbook.next_lines(0, rootbook.closed_ms(0))'
  follow_stops 'may lack changes'
  ./mend c >/dev/null
  sql "update balances set amount = 8 where currency = 'luna'"
  catch_up
}

a_new_meaning_deep_in_a_type() {
  sql "create type coin as enum ('luna'); create domain listed as coin; create type pair as (coins listed[]); create domain market as pair"
  install_with market "md5(to_jsonb(held.currency)::text)::varchar(8)"
  upkeep_is_not_noticed
  is_noticed "alter type coin rename value 'luna' to 'lunc'"
  is_noticed 'alter type pair rename attribute coins to legs'
  is_noticed 'alter type pair add attribute venue text'
  is_noticed "create function shown(coin) returns json return '1'::json; create cast (coin as json) with function shown"
  is_noticed "create or replace function shown(coin) returns json return '2'::json"
}

a_new_meaning_around_a_body() {
  sql "create function code(currency text, prefix text default '') returns text return concat(prefix, currency)"
  install_with text 'code(held.currency)'
  is_noticed "create or replace function code(currency text, prefix text default 'X') returns text return concat(prefix, currency)"
  is_noticed 'alter function code strict'
  is_noticed "alter function code set timezone = 'Asia/Tokyo'"
}

a_rewritten_column_of_the_whole_row() {
  sql "create type coin as enum ('luna')"
  sed -i "s/held.amount/(to_jsonb(held) ->> 'amount')::numeric/" entries.sql
  install_with coin held.currency::text
  upkeep_is_not_noticed
  is_noticed 'alter table balances alter amount type numeric using amount * 10'
  is_noticed 'alter table balances drop amount, add amount numeric default 1'
}

a_new_expression_in_one_partition() {
  if (($(sql 'show server_version_num') < 170000)); then
    echo '  SKIPPED: only PostgreSQL 17 and later have "set expression"'
    return
  fi
  sql "create table balances (user_id text, currency text, units numeric, amount numeric generated always as (units / 100) stored)
         partition by list (currency);
       create table luna partition of balances for values in ('luna'); insert into balances values ('1', 'luna', 700)"
  step 1 >/dev/null 2>&1
  close
  sql 'vacuum full balances'
  close
  is_noticed 'alter table luna alter amount set expression as (units / 10)'
  is_noticed 'alter table balances alter amount set expression as (units / 1000)'
}

# The first rewrite of the table, of whatever kind, writes such a column's row in the catalog.
a_column_that_was_added_with_a_default() {
  create_table
  sql 'alter table balances add bonus numeric default 1'
  sed -i "s/held.amount/(to_jsonb(held) ->> 'bonus')::numeric/" entries.sql
  step 1 >/dev/null 2>&1
  close
  sql 'vacuum full balances'
  close
  is_noticed 'alter table balances alter bonus type numeric using bonus * 10'
  is_noticed 'alter table balances alter bonus drop default, alter bonus type numeric using bonus * 10'
  sql 'alter table balances add rebate numeric default 1'
  step 1 >/dev/null 2>&1
  is_noticed 'alter table balances alter rebate type numeric using rebate * 10'
}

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

entries_with_a_lookup() {
  create_table
  sql "create table users (id text, name text);
       create function parsed(wanted text) returns text immutable return (select name from users where id = wanted);
       create function unparsed(text) returns text immutable language sql as 'select name from users where id = \$1'"
  for account in '(select name from users where id = held.user_id)' '(select min(user_id) from balances)' \
    'parsed(held.user_id)' 'unparsed(held.user_id)'; do
    sed "s/held.user_id::text/$account/" "$recipe/entries.sql" >entries.sql
    fails_with 'must read no table' step 1
  done
}

entries_with_a_changing_value() {
  create_table
  sql "create function today() returns text immutable return now()::text;
       create function dated(day date default current_date) returns text return day::text"
  for value in 'now()' current_date 'random()' "current_setting('app.tenant')" "age(timestamp '2020-01-01')" 'today()' 'dated()'; do
    sed "s/held.user_id::text/& || $value/" "$recipe/entries.sql" >entries.sql
    fails_with 'can change while the row does not' step 1
  done
  sql 'alter table balances add column expiry timestamptz, add column day date'
  for value in "format('%s', 1) || 1" "to_char(held.day, 'DD')" "to_char(held.expiry at time zone 'UTC', 'DD')"; do
    sed "s/held.user_id::text/concat(&, $value)/" "$recipe/entries.sql" >entries.sql
    step 1 >/dev/null 2>&1
  done
}

# Drivers set some of these for each session. Every value here is part of the account's name.
sessions_with_other_formats() {
  create_table
  sql "alter table balances add column expiry timestamptz default '2027-03-04 23:00+00', add column term interval default '1 day',
         add column strike float8 default 0.1::float8 + 0.2, add column code bytea default 'a'"
  sed -i "s/held.user_id::text/concat(&, held.expiry::text, to_char(held.expiry, 'DD'), held.term, held.strike, held.code)/" entries.sql
  step 1 >/dev/null 2>&1
  close
  local option books accounts
  books=$(sql 'select * from rootbook.books(0) order by 1, 2')
  accounts=$(sql 'select * from rootbook.accounts() order by 1')
  for option in timezone=Asia/Tokyo datestyle=german intervalstyle=iso_8601 extra_float_digits=0 bytea_output=escape; do
    PGOPTIONS="-c $option" sql "update balances set amount = amount + 1 where user_id = '2'"
    [[ $(sql 'select * from rootbook.books(0) order by 1, 2') == "$books" ]]
    PGOPTIONS="-c $option" step 8 >/dev/null 2>&1
    [[ $(PGOPTIONS="-c $option" sql 'select * from rootbook.books(0) order by 1, 2') == "$books" ]]
    [[ $(PGOPTIONS="-c $option" sql 'select * from rootbook.accounts() order by 1') == "$accounts" ]]
  done
}

a_virtual_column() {
  sql 'create table balances (user_id text, currency text, free numeric, amount numeric generated always as (free) stored)'
  step 1 >/dev/null 2>&1
  # Only PostgreSQL 18 and later can make one.
  sql "update pg_attribute set attgenerated = 'v' where attrelid = 'balances'::regclass and attname = 'amount'"
  fails_with 'the virtual column amount' step 1
  sed -i "s/held.amount/(to_jsonb(held) ->> 'amount')::numeric/" entries.sql
  fails_with 'the virtual column amount' step 1
  sed 's/held.amount/held.free/' "$recipe/entries.sql" >entries.sql
  step 1 >/dev/null 2>&1
}

mending_under_other_names() {
  sed -i 's/\bbalances\b/wallets/g; s/user_id/account/g' entries.sql batches.sql
  sql "create table wallets (account text, currency text, amount numeric not null); insert into wallets values ('1', 'btc', 5)"
  found_the_ledger
  sql 'update wallets set amount = 0'
  close
  ./mend c >/dev/null
  (($(saved) == 1))
  echo account,asset,balance | rootbook reconcile -c c - --id 1 >/dev/null
}

# Only the dump names the one account, and only the table the other.
mending_with_a_list() {
  go_live
  sql "insert into balances values ('new', 'usdt', 8)"
  catch_up
  sql "alter table balances disable trigger user; delete from balances where user_id = '2'; call rootbook.watch()"
  sql "update balances set amount = 0 where user_id in ('3', 'new')"
  close
  fails_with 'no known account' ./mend c
  ./mend c books.csv >/dev/null
  catch_up
}

mending_accounts_with_odd_names() {
  create_table
  sql "insert into balances select name, 'odd', 8 from unnest(array[
         ' ', E'\t', E'\r\n', U&'\00A0', U&'\FEFF', '\.', '\N', '\"', 'account', E'a\n\nb']) as name"
  found_the_ledger
  sql "update balances set amount = 0 where currency = 'odd'"
  close
  ./mend c >/dev/null
  sql "delete from balances where currency = 'odd'"
  catch_up
}

a_swapped_table() {
  go_live
  catch_up
  sql "create table rebuilt (like balances); insert into rebuilt select * from balances;
       alter table balances rename to retired; alter table rebuilt rename to balances"
  sql "update balances set amount = 40 where user_id = '1'"
  fails_with 'partitions or triggers of balances have changed' close
  fails_with 'run step 1 again' sql 'call rootbook.watch()'
  step 1 >/dev/null 2>&1
  follow_stops 'may lack changes'
  ./mend c >/dev/null
  sql "update balances set amount = 41 where user_id = '1'; delete from retired where user_id = '2'"
  catch_up
  sql 'drop table retired cascade' 2>/dev/null
  catch_up
}

a_swapped_column() {
  go_live
  sql 'alter table balances add column wider numeric; update balances set wider = amount'
  catch_up
  sql 'alter table balances rename amount to retired; alter table balances rename wider to amount'
  sql "update balances set amount = 40 where user_id = '1'"
  fails_with 'have changed' close
  fails_with 'run step 1 again' sql 'call rootbook.watch()'
  step 1 >/dev/null 2>&1
  follow_stops 'may lack changes'
  ./mend c >/dev/null
  sql "alter table balances drop column retired; update balances set amount = 41 where user_id = '1'"
  catch_up
}

# It is no part of the books any more, so what is done to it is no trade.
a_table_that_has_left() {
  go_live
  sql "create table archive () inherits (balances); call rootbook.watch();
       insert into archive values ('1', 'btc', 5); alter table archive no inherit balances"
  sql 'call rootbook.watch()'
  ./mend c >/dev/null
  sql 'update archive set amount = 6'
  catch_up
  sql 'truncate archive'
}

# Leaves a write to the table open, or another statement that locks it, until file 3 is closed.
start_job_on() {
  mkfifo job
  psql --quiet <job &
  exec 3>job
  echo "begin; ${2:-delete from $1};" >&3
  await "[[ \$(sql \"select 1 from pg_locks where relation = '$1'::regclass and pid in (select pid from pg_stat_activity where state = 'idle in transaction')\") ]]"
}

a_job_on_a_detached_partition() {
  sql "create role keeper; alter database $PGDATABASE owner to keeper; grant create on schema public to keeper"
  local -x PGOPTIONS='-c role=keeper'
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  PGOPTIONS='' sql 'alter table balances detach partition luna; alter table luna owner to postgres'
  PGOPTIONS='' start_job_on luna
  sql "set statement_timeout = '30s'; call rootbook.watch()"
  close
  exec 3>&-
  PGOPTIONS='' sql 'truncate luna'
}

a_job_on_a_former_child() {
  create_table
  sql 'create table archive () inherits (balances)'
  step 1 >/dev/null 2>&1
  sql 'alter table archive no inherit balances'
  start_job_on archive
  sql 'call rootbook.watch()' 2>/dev/null 3>&- &
  local watching=$!
  await '[[ $(sql "select 1 from pg_locks where not granted") ]]'
  sql "set lock_timeout = '30s'; update balances set amount = 2 where user_id = '2'"
  exec 3>&-
  wait "$watching"
}

# Runs a command, which has to wait for the open job, and then commits that with these last words.
behind_the_job() {
  "${@:2}" 3>&- &
  local waiting=$!
  await '[[ $(sql "select 1 from pg_locks where not granted") ]]'
  echo "$1; commit;" >&3
  exec 3>&-
  rm job
  wait "$waiting"
}

mending_during_a_migration() {
  go_live 'partition by list (currency)'
  close
  for migration in 'balances add column version serial' 'rootbook.changes set unlogged'; do
    start_job_on "${migration%% *}" "alter table $migration"
    behind_the_job '' fails_with 'was rewritten after this began' ./mend c
  done
  (($(saved) == 0))
  ./mend c >/dev/null
  catch_up
}

mending_while_a_partition_is_detached() {
  go_live 'partition by list (currency)'
  close
  sql 'alter table balances detach partition luna'
  fails_with 'have changed' ./mend c
  sql "alter table balances attach partition luna for values in ('luna')"
  fails_with 'have changed' ./mend c
  (($(saved) == 0))
  sql 'call rootbook.watch()'
  ./mend c >/dev/null
  catch_up
}

founding_after_a_migration() {
  create_table
  step 1 >/dev/null 2>&1
  close
  is_noticed 'alter table balances disable trigger user; update balances set amount = 9'
  init_flags=(--ledgers 1 --provers 1 --auditors 0)
  step 3 >dump.log 2>&1 || true
  [[ ! -e c/trust.json ]]
  grep -q 'a later batch may lack changes' dump.log
  sql "update balances set amount = 10 where user_id = '2'"
  sql 'copy (select * from rootbook.books(2)) to stdout (format csv, header)' >books.csv
  rootbook init c --genesis books.csv --genesis-id 2 >/dev/null
  rootbook up c >up.log 2>&1 &
  await 'grep -qs ^ready up.log'
  catch_up
}

a_dump_from_before_a_stray_trade() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  close
  sql "create table doge partition of balances for values in ('doge'); insert into balances values ('1', 'doge', 5); drop table doge"
  fails_with 'may lack changes' sql 'select * from rootbook.books(0)'
  close
  fails_with 'may lack changes' sql 'select * from rootbook.books(0)'
  [[ $(sql 'select sum(balance) from rootbook.books(1)') == 1507 ]]
}

# Its snapshot is from before the migration, and its scan from after it.
a_dump_that_waits_for_a_migration() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  close
  start_job_on balances 'alter table balances detach partition luna'
  behind_the_job '' fails_with 'was changed after this began' sql 'select * from rootbook.books(0)'
}

# The total of the newest batch, in a transaction whose snapshot is from before a migration.
total_across() {
  MIGRATION=$1 psql -XAtq --set ON_ERROR_STOP=1 <<'SQL'
begin isolation level repeatable read;
select max(id) as newest from rootbook.batches \gset
\! psql -Xqc "$MIGRATION"
select sum(balance) from rootbook.books(:newest);
SQL
}

a_dump_with_an_older_snapshot() {
  sql "create type coin as enum ('luna', 'usdt'); create function code(currency coin) returns text return currency::text;
       create table balances (user_id text, currency coin, amount numeric not null);
       create table archive () inherits (balances); create table spare (like balances);
       insert into balances values ('1', 'usdt', 1); insert into archive values ('1', 'luna', 2); insert into spare values ('2', 'luna', 4)"
  sed -i "s/upper([^)]*)/code(held.currency)/; s/held.amount/(to_jsonb(held) ->> 'amount')::numeric/" entries.sql
  step 1 >/dev/null 2>&1
  close
  [[ $(total_across 'begin; drop table archive; rollback') == 3 ]]
  [[ $(total_across 'alter table spare inherit balances') == 3 ]]
  for migration in 'alter table archive no inherit balances' 'drop table spare' "alter type coin rename value 'usdt' to 'usd'" \
    "create or replace function code(currency coin) returns text return 'X'" 'alter table balances rename amount to units'; do
    sql 'call rootbook.watch()'
    fails_with 'was changed after this began' total_across "$migration"
  done
}

a_dump_by_a_reader() {
  create_table
  step 1 >/dev/null 2>&1
  close
  sql 'create role reader; grant usage on schema rootbook to reader; grant select on balances, rootbook.batches, rootbook.changes to reader'
  [[ $(PGOPTIONS='-c role=reader -c default_transaction_read_only=on -c search_path=' sql 'select sum(balance) from rootbook.books(0)') == 1507 ]]
}

# The trade is not recorded, and commits after the snapshot of the batch that `watch` closes.
a_watch_with_an_older_snapshot() {
  go_live
  sql 'alter table balances disable trigger user'
  start_job_on balances "update balances set amount = 9 where user_id = '2'"
  PGOPTIONS='-c default_transaction_isolation=repeatable\ read' behind_the_job '' sql 'call rootbook.watch()' 2>/dev/null
  fails_with 'may lack changes' ./mend c
  close
  ./mend c >/dev/null
  catch_up
}

# The trigger sees the rows leave, and not come back. The same transaction goes on to trade.
a_watch_in_the_migration() {
  go_live 'partition by list (currency)'
  sql "create table moved (like balances); insert into moved select * from luna; delete from luna; drop table luna;
       alter table balances attach partition moved for values in ('luna'); delete from balances where user_id = '3';
       call rootbook.watch(); update balances set amount = 9 where user_id = '2'"
  [[ $(sql "select balance from rootbook.books(1) where asset = 'LUNA'") == 7 ]]
  ./mend c >/dev/null
  catch_up
}

# The batch's time is before the trade exactly if it lacks the trade.
a_close_that_waits_for_a_lock() {
  create_table
  sql 'create table trades (at timestamptz, xact xid8)'
  step 1 >/dev/null 2>&1
  for level in 'read\ committed' 'repeatable\ read'; do
    start_job_on rootbook.batches 'lock table rootbook.batches'
    PGOPTIONS="-c default_transaction_isolation=$level" behind_the_job \
      'delete from trades; insert into trades values (clock_timestamp(), pg_current_xact_id())' close
    [[ $(sql "select (at < closed_at) = pg_visible_in_snapshot(xact, snapshot::pg_snapshot) from trades, rootbook.batches where id = $(newest)") == t ]]
  done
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

a_turkish_locale() {
  sql 'create table balances (user_id text, currency text collate "tr-x-icu", amount numeric not null)'
  step 1 >/dev/null 2>&1
  sql "insert into balances values ('1', 'link', 1)"
  [[ $(sql 'select asset from rootbook.changes') == LINK ]]
}

watching_during_a_dump() {
  create_table
  step 1 >/dev/null 2>&1
  close
  start_job_on rootbook.batches 'lock table balances, rootbook.changes, rootbook.settings, rootbook.batches in access share mode'
  sql "set statement_timeout = '30s'; call rootbook.watch()"
  # An upgrade has to wait, and must do so without a lock that a trade needs.
  step 8 >/dev/null 2>upgrade.log 3>&- &
  local upgrading=$!
  await '[[ $(sql "select 1 from pg_locks where not granted") ]]'
  until (($(grep -c 'waiting for the' upgrade.log) >= 4)); do
    sql "begin; lock table balances, rootbook.changes in row exclusive mode nowait; commit"
  done
  exec 3>&-
  wait "$upgrading"
}

installing_during_autovacuum() {
  create_table
  sql "insert into balances select n, 'usdt', 1 from generate_series(100, 300000) as n;
       alter table balances set (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)"
  sql "alter system set autovacuum_naptime = 1"
  sql 'select pg_reload_conf()' >/dev/null
  await "[[ \$(sql \"select 1 from pg_locks where relation = 'balances'::regclass and mode = 'ShareUpdateExclusiveLock'\") ]]"
  PGOPTIONS='-c statement_timeout=30s' step 1 >/dev/null 2>&1
  sql 'drop table balances cascade' 2>/dev/null
  sql 'alter system reset autovacuum_naptime'
  sql 'select pg_reload_conf()' >/dev/null
}

watching_during_an_index_build() {
  create_table
  step 1 >/dev/null 2>&1
  start_job_on balances
  sql 'create index concurrently on balances (amount)' 3>&- &
  local building=$!
  await '[[ $(sql "select 1 from pg_locks where not granted") ]]'
  fails_with 'an index is being built' sql "set statement_timeout = '30s'; call rootbook.watch()"
  exec 3>&-
  wait "$building"
  sql 'call rootbook.watch()'
}

# The trade holds `balances`, and waits for the default partition. It never looks for a deadlock.
watching_while_a_trade_waits_for_the_migration() {
  create_table 'partition by list (currency)'
  sql 'create table rest partition of balances default; create table btc (like balances)'
  step 1 >/dev/null 2>&1
  start_job_on rest "alter table balances attach partition btc for values in ('btc')" 2>job.log
  behind_the_job 'call rootbook.watch()' sql "set deadlock_timeout = '1h'; set lock_timeout = '30s'; update balances set amount = 2"
  await "grep -q 'in a transaction of its own' job.log"
  [[ $(<job.log) != *'waiting for the'* ]]
  # This one holds only a partition.
  start_job_on usdt 'update usdt set amount = 3' 2>second.log
  behind_the_job 'call rootbook.watch()' sql "set deadlock_timeout = '1h'; set lock_timeout = '30s'; update usdt set amount = 4"
  await "grep -q 'in a transaction of its own' second.log"
  sql "lock table balances; alter table balances attach partition btc for values in ('btc'); call rootbook.watch()"
  close
}

a_logical_replica() {
  create_table
  sql 'alter table balances add primary key (user_id, currency)'
  step 1 >/dev/null 2>&1
  createdb replica
  pg_dump --schema-only | psql --quiet --set ON_ERROR_STOP=1 replica >/dev/null
  sql 'create publication everything for all tables'
  sql "select pg_create_logical_replication_slot('replica', 'pgoutput')" >/dev/null
  local source="host=$PGHOST dbname=$PGDATABASE user=postgres"
  PGDATABASE=replica sql "create subscription replica connection '$source' publication everything with (create_slot = false, copy_data = false)"
  close && close
  sql 'call rootbook.forget(1)'
  sql "insert into balances values ('new', 'btc', 1)"
  await '[[ $(PGDATABASE=replica sql "select 1 from balances") ]]'
  [[ $(PGDATABASE=replica sql 'select id from rootbook.batches') == 1 ]]
  PGDATABASE=replica sql 'drop subscription replica' 2>/dev/null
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
  sql "create role installer; alter database $PGDATABASE owner to installer; grant create on schema public to installer"
  local -x PGOPTIONS='-c role=installer'
  create_table
  step 1 >/dev/null 2>&1
  sql 'drop table rootbook.settings cascade' 2>/dev/null
  PGOPTIONS='' fails_with 'run this as the role installer' step 8
  step 8 >/dev/null 2>&1
  sql 'update balances set amount = 1'
  close
}

hidden_rows() {
  sql "create role tenant; alter database $PGDATABASE owner to tenant; grant create on schema public to tenant"
  local -x PGOPTIONS='-c role=tenant'
  create_table
  sql "create policy own on balances using (user_id = '1'); alter table balances enable row level security"
  step 1 >/dev/null 2>&1
  close
  [[ $(sql 'select count(*) from rootbook.books(0)') == 16 ]]
  sql 'alter table balances force row level security'
  fails_with 'row-level security' sql 'select * from rootbook.books(0)'
  [[ $(PGOPTIONS='' sql 'select count(*) from rootbook.books(0)') == 16 ]]
}

a_server_that_falls_silent() {
  go_live
  python3 "$recipe/silent_proxy.py" "$PGHOST/.s.PGSQL.5432" >port &
  local proxy=$!
  await '[[ -s port ]]'
  PGHOST=127.0.0.1 PGPORT=$(<port) step 2 2>close.log
  PGHOST=127.0.0.1 PGPORT=$(<port) ./follow c >follow.log 2>&1 &
  await '(($(saved) >= 2))'
  kill -USR1 "$proxy"
  await 'grep -q "timed out" close.log && grep -q "timed out" follow.log'
}

a_failed_dump() {
  sql 'create table balances (user_id text, currency text, amount numeric not null)'
  step 1 >/dev/null 2>&1
  close
  sql "drop function rootbook.books;
       create function rootbook.books(bigint) returns table (account text, asset text, balance int) stable language sql
       as 'select n::text, ''BTC'', 9999 / (9999 - n) from generate_series(1, 9999) as n'"
  step 3 >/dev/null 2>&1 || true
  [[ ! -e c/trust.json ]]
}

a_killed_follow() {
  go_live
  ./follow c >/dev/null 2>follow.log &
  local following=$!
  close
  await '(($(saved) == 1))'
  kill -KILL "$following"
  await '[[ $(sql "select count(*) from pg_stat_activity where datname = current_database() and backend_type = '\''client backend'\''") == 1 ]]'
  close
  (($(saved) == 1))
}

an_unfit_row() {
  create_table
  step 1 >/dev/null 2>&1
  for row in "'1', 'btc', 1e-19" "'1', 'btc', 1e21" "'1', 'btc', 'NaN'" "repeat('é', 65), 'btc', 1" "'', 'btc', 1" \
    "'1', 'b c', 1" "'1', repeat('a', 16), -1"; do
    fails_with 'the ledger cannot hold this row' sql "insert into balances values ($row)"
  done
  sql "insert into balances values (repeat('é', 64), repeat('a', 20), 1.50000000000000000000000)"
}

# The planner merges such a function into the trigger's query.
entries_of_one_select() {
  create_table
  sed -i "/held.amount, 0)),/d; s/^ *(held.user_id.*/select held.user_id, held.currency, held.amount where held.currency is distinct from 'play money';/" entries.sql
  step 1 >/dev/null 2>&1
  sql "insert into balances values ('1', 'play money', 1); delete from balances where currency = 'luna'"
  [[ $(sql 'select account, asset, change from rootbook.changes') == '1|luna|-7' ]]
  fails_with 'the ledger cannot hold this row' sql "insert into balances values ('1', 'b c', 1)"
}

a_large_transaction() {
  go_live
  catch_up
  fails_with 'more than the 10 entries' sql 'update balances set amount = amount + 1'
  sql "do 'begin for n in 1..50 loop update balances set amount = amount + 1 where user_id = ''1''; end loop; end'"
  # Two that fit can still share a batch.
  for half in '<' '>='; do sql "update balances set amount = amount + 1 where user_id::int $half 8"; done
  close && close
  follow_stops 'too many rows'
  ./mend c >/dev/null
  catch_up
}

# The second statement brings on a count that finds the batch exactly full.
a_transaction_just_over_the_limit() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'update rootbook.settings set max_rows = 10; create role clerk; grant select, update on balances to clerk'
  local raise="update balances set amount = amount + 1 where currency = 'usdt' and user_id::int"
  local job="set role clerk; $raise <= 10; $raise = 1"
  fails_with 'more than the 10 entries' sql "$job; $raise = 11"
  fails_with 'more than the 10 entries' sql "$job; $raise = 1; $raise = 1; set constraints all immediate; $raise = 11"
  sql "$job; $raise = 2"
}

an_open_transaction_at_install() {
  create_table
  mkfifo job
  psql --quiet <job &
  exec 3>job
  echo "begin; update balances set amount = 1 where user_id = '1';" >&3
  await '[[ $(sql "select 1 from pg_locks where relation = '\'balances\''::regclass and mode = '\'RowExclusiveLock\''") ]]'
  step 1 >/dev/null 2>&1 3>&- &
  local installing=$!
  await '[[ $(sql "select 1 from pg_locks where not granted") ]]'
  sql "set lock_timeout = '30s'; update balances set amount = 2 where user_id = '2'"
  echo 'commit;' >&3
  exec 3>&-
  wait "$installing"
}

forgetting_under_other_settings() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'create publication everything for all tables' 2>/dev/null
  sql "alter table balances replica identity full; update balances set amount = 1"
  close
  PGOPTIONS='-c default_transaction_isolation=serializable' sql 'call rootbook.forget(0)'
  [[ $(sql 'select count(*) from rootbook.changes') == 0 ]]
}
