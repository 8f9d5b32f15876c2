# shellcheck shell=bash
# `mend`, and the batch that `watch` closes for it.

faults=(
  mending_under_other_names
  mending_with_a_list
  mending_before_follow_has_run
  mending_after_a_million_batches
  mending_accounts_with_odd_names
  mending_during_a_migration
  mending_while_a_partition_is_detached
  mending_while_the_store_is_away
  mending_in_parts_that_need_approvals
  a_watch_with_an_older_snapshot
  a_watch_in_the_migration
)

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

mending_during_a_migration() {
  go_live 'partition by list (currency)'
  close
  for migration in 'balances add column version serial' 'rootbook.changes add column n serial; alter table rootbook.changes drop n'; do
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

# A file in the place of the store's folder of batches refuses them, and leaves the anchor working.
mending_while_the_store_is_away() {
  go_live
  rm -rf c/store/recent && touch c/store/recent
  sql "update balances set amount = 9 where user_id = '2'"
  close
  [[ $(./mend c 2>&1) == *'keep c/exchange/mended'* ]]
  # The ledger calls a repeat saved only if it has the very rows that a restore would ask for.
  rootbook submit -c c c/exchange/mended/1.jsonl --id 1 >/dev/null
}

# Batches go on closing, so another run would need another approval.
mending_in_parts_that_need_approvals() {
  go_live
  printf 'asset,balanced\n*,yes\n' | rootbook limits -c c --set - >/dev/null
  is_harmless 'update balances set amount = 9'
  close
  ./mend c >/dev/null 2>mend.log &
  local mending=$!
  for id in 1 2; do
    await "grep -q 'rootbook approve .* --id $id$' mend.log"
    close
    (($(saved) == id - 1))
    eval "$(sed -n 's/.* run: //p' mend.log | tail -n 1)" >/dev/null
  done
  wait "$mending"
  catch_up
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

# Only `follow` tells the database the ledger's limit, which is 10 rows.
mending_before_follow_has_run() {
  go_live
  is_harmless 'update balances set amount = 9'
  close
  ./mend c >/dev/null
  catch_up
}

mending_after_a_million_batches() {
  go_live
  catch_up
  is_harmless 'insert into rootbook.batches values (1100000, pg_current_snapshot(), now())'
  ./mend c >/dev/null
  (($(saved) == 1100001))
}
