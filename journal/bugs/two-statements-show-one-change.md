# Two opened statements showed what one account gained

**Found by** a model that read the journal for open limits.

**How it showed** With default flags, the statements before and after a batch of one row differed by that row's amount in one slice.

**Cause** An opened statement shows each slice's totals, and the command guarded only against slices with few holders.

**Fix** The exchange's form always takes `--reveal-balances`. The default way to publish is an open auditor's statement, which shows only the sums.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `the_exchange_opens_no_slice_unless_it_is_told_to`.

**Cost** `totals -c DIR --out` without the flag is refused. Remembering the first statement in the cluster folder would have allowed one, but knows nothing of other copies of the folder, or of statements already published.
