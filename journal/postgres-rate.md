# What the PostgreSQL trigger costs a trade

**Problem.** With the recipe, `pgbench` made a third of the changes that it made on a plain table, and each `close()` took over 100 ms. The aim was to come within a quarter of a trigger that only logs.

## Where the time went

Each row below is a trigger that adds one thing to the bare one. Figures are CPU µs for a row of a 10,000-row `update`, the second best of five, on a busy machine. The bare trigger took 11.2.

| Added | µs |
|---|--:|
| `security definer`, with its `search_path` | 1.7 |
| Eight more `set` clauses, for the formats | 2.8 |
| Counting the transaction's changes in a setting | 1.2 |
| Reading `max_rows` | 2.4 |
| `entries` of both rows, in its `values` form, logged as two rows | 14 |
| The same, grouped into one | 16 to 18 |
| The same, with `entries` as one `select` | 12 |

No part stands out. Nearly all of it is PostgreSQL starting an executor and its expressions, which it does again for each row.

**A wrong guess.** From that table I expected 25 µs over the bare trigger once the procedure call, the bounded regular expression and the conditional trigger on inserts were gone. Under `pgbench` it was 78.
A session that has just waited for its client runs with cold caches, so each further piece of code costs about three times what it does in a loop. Bulk updates are a poor guide to trades.

## What was done

CPU µs for a change of a trade, over the bare trigger's in the same round:

| Step | µs |
|---|--:|
| Before | 101 to 153 |
| No procedure call, no trigger on inserts, a plain regular expression, and `entries` as one `select` | 73 to 84 |
| Also: an update that keeps its entry takes one `select` and a plain insert; formats are set only if `entries` can print a date, time or money; the limit is read only at a ninth change | 28 to 43 |

Throughput was 74, 64, 86 and 69% of the bare trigger's in four rounds, where it had been 47, 42, 47 and 53%. So on those four busy cores the aim is just missed, and a bulk update costs twice the bare trigger's.
On a quiet machine of 32 cores, with 16 clients, it was 88, 90 and 80%: 30,400 to 39,800 changes a second. There even the plain table made only 45,100 to 51,300, so 100,000 a second has not been shown.
What is left is flat in a profile: the second statement, the check that the ledger can hold the row, and `search_path`.

`close()` spent its time compiling a catalog query that the planner took for large, but only in a database whose catalog had not been analyzed. It now takes 5 to 8 ms, from 105 to 140.

## Plans

`changes` and `batches` grow all day and are then emptied, so their statistics are always wrong. With 20,000 old rows, a dump read 40,017 to 260,017 of them. Every function that needs only a part now forbids a scan of the whole, and `faults/costs.sh` counts the rows read under three kinds of statistics. `forget` has the same settings, and no such count.

## Not chosen

- **Logging the raw rows,** and running `entries` at the close. That would cost no more than the bare trigger, but a row that the ledger cannot hold would commit.
- **A trigger for each statement.** It would help only bulk jobs, and it does not fire for a table's partitions, so every rule about migrations would need a second form.
- **Joining the old entries to the new.** It was 4 µs quicker than grouping, and is wrong where a row gives one entry twice.

PostgreSQL 15 cannot plan `books` if `entries` is a `union all`: it says "variable not found in subplan target list". That was so before too. Use `values`.
