# shellcheck shell=bash
# What each step reads must not grow with the recipe's tables, however their statistics mislead the planner.

faults=(
  tables_that_were_never_analyzed
  statistics_of_empty_tables
  statistics_of_one_large_transaction
  a_close_is_not_compiled
)

add_changes() { sql "insert into rootbook.changes select $1, n, 'BTC', 0 from generate_series(1, 20000) as n"; }

install_without_autovacuum() {
  create_table
  step 1 >/dev/null 2>&1
  sql 'alter table rootbook.changes set (autovacuum_enabled = off); alter table rootbook.batches set (autovacuum_enabled = off)'
}

# reads_at_most ROWS STATEMENT
reads_at_most() {
  local count="select sum(pg_stat_get_xact_tuples_returned(oid)) from pg_class
               where relnamespace = 'rootbook'::regnamespace and relname ~ '^(changes|batches)'"
  local read
  read=$(sql "$2; $count" | tail -n 1)
  ((read <= $1)) || { echo "$2 read $read rows" >&2; exit 1; }
}

# The batch in question has 20,000 batches and changes before it, and as many changes after it.
steps_read_little() {
  sql "insert into rootbook.batches select n, pg_current_snapshot(), now() from generate_series(0, 20000) as n"
  add_changes "'3'"
  sql "update balances set amount = 1 where user_id = '2'"
  close
  reads_at_most 200 'select rootbook.close()'
  reads_at_most 200 'select * from rootbook.books(20000)'
  sql 'update rootbook.settings set max_rows = 17'
  reads_at_most 200 'update balances set amount = amount + 1'
  add_changes 'pg_current_xact_id()'
  reads_at_most 200 'select * from rootbook.next_lines(20000, null)'
}

tables_that_were_never_analyzed() {
  install_without_autovacuum
  steps_read_little
}

statistics_of_empty_tables() {
  install_without_autovacuum
  sql 'vacuum analyze rootbook.changes, rootbook.batches'
  steps_read_little
}

# Any transaction then seems to have the whole table.
statistics_of_one_large_transaction() {
  install_without_autovacuum
  add_changes 'pg_current_xact_id()'
  sql 'analyze rootbook.changes'
  steps_read_little
}

a_close_is_not_compiled() {
  install_without_autovacuum
  local plans
  plans=$(sql "load 'auto_explain'; set auto_explain.log_min_duration = 0; set auto_explain.log_nested_statements = on;
               set auto_explain.log_level = notice; select rootbook.close()" 2>&1)
  [[ $plans == *'Insert on batches'* && $plans != *JIT:* ]]
}
