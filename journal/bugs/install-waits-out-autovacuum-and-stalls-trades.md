# Installing the recipe waits out autovacuum, and stalls trades

**Found by** a model that tested the clients and connectors.

**How it showed.** Step 1 did not end while autovacuum worked on `balances`, and stopped all trades for 0.9 s in every 2.7.

**Cause.** Autovacuum gives way only to a request that has waited for `deadlock_timeout`. The recipe's requests gave up sooner, to spare trades.

**Fix.** It first takes `share update exclusive`, with no time limit. No trade waits for that.

**Test.** `clients/postgres/faults.sh`: `installing_during_autovacuum`.
