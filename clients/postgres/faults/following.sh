# shellcheck shell=bash
# `follow`, and databases that are not the one it followed.

faults=(
  another_batch_with_the_saved_id
  a_swapped_server_behind_a_pooler
  a_copy_with_batches_of_its_own
  a_copy_without_the_settings
  a_logical_replica
  a_server_that_falls_silent
  a_killed_follow
  forgetting_under_other_settings
  forgetting_in_steps
  the_files_for_a_restore
  a_ledger_that_is_slow_to_answer
  a_raised_limit_of_rows
  flows_in_their_own_batches
)

flows_in_their_own_batches() {
  go_live
  printf 'asset,balanced\n*,yes\n' | rootbook limits -c c --set - >/dev/null
  local deposit="update balances set amount = amount + 2.5 where user_id = '2'"
  local stated="insert into rootbook.flows (asset, flow) values ('usdt', 3), ('USDT', -0.5)"
  start_job_on balances "$deposit; $stated"
  close
  close
  echo 'commit;' >&3
  exec 3>&-
  sql "$deposit; $stated"
  catch_up
  sql "call rootbook.forget($(saved))"
  [[ $(sql 'select count(*) from rootbook.flows') == 0 ]]
  sql "$deposit"
  close
  follow_stops 'moves by "2.5", but its stated flow is "0"'
  printf 'account,asset,change\n2,USDT,2.5\n' | rootbook approve -c c - --id "$(newest)" >/dev/null
  catch_up
}

a_raised_limit_of_rows() {
  go_live
  local raise="update balances set amount = amount + 1 where user_id::int"
  sql "$raise <= 7"
  sql "$raise > 7"
  close
  follow_stops 'too many rows'
  rootbook max-rows -c c 20 --now >/dev/null
  catch_up
  sql "$raise > 0"
  catch_up
}

a_ledger_that_is_slow_to_answer() {
  go_live
  fails_with 'not a cluster folder' ./follow nowhere
  fails_with 'not a cluster folder' ./mend nowhere
  for script in mend follow; do
    close
    end_jobs
    wait
    "./$script" c >"$script.log" 2>&1 &
    await "grep -qs 'waiting for the ledger' $script.log"
    rootbook up c >up.log 2>&1 &
    await '(($(saved) == $(newest)))'
  done
}

# A saved id that is sent again is refused unless it has the very same rows.
the_files_for_a_restore() {
  go_live
  sql "insert into balances values ('k, \"m\"', 'btc', 0.5)"
  close && close
  sql "update balances set amount = 0 where user_id = '2'"
  catch_up
  for id in 1 2 3; do
    step 9
    rootbook submit -c c "$id.csv" --id "$id" >/dev/null
  done
}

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

forgetting_under_other_settings() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'create publication everything for all tables' 2>/dev/null
  sql "alter table balances replica identity full; update balances set amount = 1"
  close
  PGOPTIONS='-c default_transaction_isolation=serializable' sql 'call rootbook.forget(0)'
  [[ $(sql 'select count(*) from rootbook.changes') == 0 ]]
}

# A lock on the last of the changes cuts it short.
forgetting_in_steps() {
  install_with text held.currency
  sql "insert into rootbook.changes (account, asset, change) select n, 'btc', 0 from generate_series(1, 25000) as n"
  sql "insert into balances values ('last', 'btc', 1)"
  close
  sql "insert into balances values ('later', 'btc', 1)"
  start_job_on rootbook.changes "select from rootbook.changes where account = 'last' for update"
  PGOPTIONS='-c lock_timeout=100' fails_with 'lock timeout' sql 'call rootbook.forget(1)'
  exec 3>&-
  (($(sql 'select count(*) from rootbook.changes') < 10000))
  fails_with 'has been forgotten' sql 'select * from rootbook.books(0)'
  sql 'call rootbook.forget(1)'
  [[ $(sql 'select account from rootbook.changes') == later ]]
}
