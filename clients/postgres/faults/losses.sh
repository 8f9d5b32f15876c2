# shellcheck shell=bash
# What could lose or alter changes after the trigger has recorded them.

faults=(
  making_a_table_unlogged
  installing_on_an_unlogged_table
  an_unlogged_partition
  emptying_the_changes
  restoring_from_latin1
)

making_a_table_unlogged() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  for table in luna rootbook.{changes,batches,settings} rootbook_migrations.watched; do
    fails_with 'a crash would empty' sql "alter table $table set unlogged"
  done
  is_harmless 'create table quotes (price numeric); alter table quotes set unlogged'
}

installing_on_an_unlogged_table() {
  create_table
  sql 'alter table balances set unlogged'
  fails_with 'a crash would empty' step 1
  sql 'alter table balances set logged'
  step 1 >/dev/null 2>&1
  close
}

an_unlogged_partition() {
  create_table 'partition by list (currency)'
  step 1 >/dev/null 2>&1
  close
  sql "create unlogged table doge partition of balances for values in ('doge')"
  fails_with 'a crash would empty' sql 'call rootbook.watch()'
  is_noticed 'alter table doge set logged'
}

emptying_the_changes() {
  create_table
  step 1 >/dev/null 2>&1
  close
  is_harmless "update balances set amount = 9 where user_id = '2'"
  fails_with 'still needs' sql 'truncate rootbook.changes'
  fails_with 'still needs' sql 'delete from rootbook.changes'
  fails_with 'still needs' sql 'update rootbook.changes set change = change + 1'
  fails_with 'still needs' sql 'update rootbook.changes set xact = pg_current_xact_id()'
  [[ $(sql 'select lines from rootbook.next_lines(0, null)') == *'"-91"'* ]]
  sql 'call rootbook.forget(1)'
  [[ $(sql 'select count(*) from rootbook.changes') == 0 ]]
}

restoring_from_latin1() {
  createdb --template template0 --encoding LATIN1 latin1
  PGDATABASE=latin1
  step 0 >/dev/null 2>&1
  create_table
  step 1 >/dev/null 2>&1
  close
  is_harmless "insert into balances values (U&'Jos\00E9', 'btc', 5)"
  id=1 step 9
  [[ $(tail -n 1 1.csv) == '"José","BTC","5"' ]]
}
