# shellcheck shell=bash
# What `entries.sql` may hold, and which trades the trigger refuses.

faults=(
  entries_with_a_lookup
  entries_with_a_changing_value
  sessions_with_other_formats
  a_virtual_column
  a_turkish_locale
  an_unfit_row
  entries_of_one_select
  updates_with_one_entry
  updates_with_several_entries
  updates_with_a_set_of_entries
  a_large_transaction
  a_transaction_just_over_the_limit
  a_lost_time_zone_that_is_not_used
  a_lost_time_zone_that_is_used
  entries_that_come_to_need_the_time_zone
)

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

a_turkish_locale() {
  sql 'create table balances (user_id text, currency text collate "tr-x-icu", amount numeric not null)'
  step 1 >/dev/null 2>&1
  sql "insert into balances values ('1', 'link', 1)"
  [[ $(sql 'select asset from rootbook.changes') == LINK ]]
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
  sed -i "s/upper([^)]*)/held.currency/; s/abs(held.amount)/& where held.currency is distinct from 'play money'/" entries.sql
  step 1 >/dev/null 2>&1
  sql "insert into balances values ('1', 'play money', 1); delete from balances where currency = 'luna'"
  [[ $(sql 'select account, asset, change from rootbook.changes') == '1|luna|-7' ]]
  fails_with 'the ledger cannot hold this row' sql "insert into balances values ('1', 'b c', 1)"
}

# Whatever an update does to a row's entries, taking its changes back out must give the books from before it.
updates_are_recorded() {
  create_table
  step 1 >/dev/null 2>&1
  close
  local books change
  books=$(sql 'select * from rootbook.books(0) order by 1, 2')
  sql 'update balances set amount = amount'
  [[ $(sql 'select count(*) from rootbook.changes') == 0 ]]
  sql 'alter table balances alter amount drop not null'
  for change in 'amount = '{101.5,0,3,-4,-5,null,6} "currency = 'btc'" "user_id = '02', amount = 7"; do
    sql "update balances set $change where user_id::int = 2"
    [[ $(sql 'select * from rootbook.books(0) order by 1, 2') == "$books" ]]
  done
  for change in 'amount = '{1e-19,1e21,\'NaN\'} "currency = 'b c'" "user_id = ''" 'user_id = null'; do
    fails_with 'the ledger cannot hold this row' sql "update balances set $change where user_id = '3'"
  done
  sql "insert into balances values ('', 'btc', 0)"
  fails_with 'the ledger cannot hold this row' sql "update balances set amount = 1 where user_id = ''"
}

updates_with_one_entry() { updates_are_recorded; }

updates_with_several_entries() {
  sed -i "s/select held/values (held/; s/abs(held.amount)/&), (held.user_id, 'POINTS', 2 * abs(held.amount))/" entries.sql
  updates_are_recorded
}

updates_with_a_set_of_entries() {
  sed -i "s/held.user_id::text/& || unnest(array['', repeat('-', length(held.user_id))])/" entries.sql
  updates_are_recorded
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

# The server's own files cannot be taken away, so this puts a name that it lacks wherever the recipe has kept the zone's.
lose_the_zone() {
  sql "update pg_proc set proconfig = replace(proconfig::text, 'Asia/Tokyo', 'Asia/Edo')::text[] where proconfig::text like '%Asia/Tokyo%';
       update pg_trigger set tgargs = decode(replace(encode(tgargs, 'escape'), 'Asia/Tokyo', 'Asia/Edo'), 'escape');
       update rootbook.settings set formats = replace(formats::text, 'Asia/Tokyo', 'Asia/Edo')::jsonb;
       update rootbook_migrations.watched set catalog = '0'"
}

a_lost_time_zone_that_is_not_used() {
  create_table
  sql 'alter table balances add updated_at timestamptz default now()'
  PGOPTIONS='-c timezone=Asia/Tokyo' found_the_ledger
  lose_the_zone
  sql "update balances set amount = 9 where user_id = '2'"
  [[ $(sql 'select sum(balance) from rootbook.books(0)') == 1507 ]]
  step 1 >/dev/null 2>&1
  catch_up
}

a_lost_time_zone_that_is_used() {
  sql "create table balances (user_id timestamptz, currency text, amount numeric); insert into balances values ('2027-03-04 23:00+00', 'btc', 1)"
  PGOPTIONS='-c timezone=Asia/Tokyo' step 1 >/dev/null 2>&1
  [[ $(sql "set timezone = 'Europe/Rome'; update balances set amount = 2; show timezone") == Europe/Rome ]]
  close
  lose_the_zone
  sql 'update balances set amount = 3'
  close
  fails_with 'may lack changes' sql 'select rootbook.next_lines(0, rootbook.closed_ms(0))'
  fails_with Asia/Edo sql 'select * from rootbook.books(1)'
  sql "update rootbook.settings set formats['TimeZone'] = '\"Asia/Tokyo\"'; call rootbook.watch()"
  sql 'update balances set amount = 4'
  [[ $(sql 'select * from rootbook.books(1)') == '2027-03-05 08:00:00+09|BTC|3' ]]
}

entries_that_come_to_need_the_time_zone() {
  sql 'create function code(currency text) returns text return currency'
  PGOPTIONS='-c timezone=Asia/Tokyo' install_with text 'code(held.currency)'
  is_noticed "create or replace function code(currency text) returns text return extract(hour from to_timestamp(length(currency)))::text"
  sql "insert into balances values ('1', 'btc', 1)"
  close
  [[ $(sql "select asset from rootbook.changes union select asset from rootbook.books($(newest))") == 9 ]]
}
