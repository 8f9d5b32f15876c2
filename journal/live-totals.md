# Live totals

## The problem

A mistaken credit of a million BTC was saved and cosigned, and nothing remarked on it. `totals` rebuilds every entry from the store, so it cannot follow two batches a second.
Yet every follower in the open form already has each slice's totals, and has checked them against the header.

## Options

Only the chosen ones were built.

| For | Option | Verdict |
|---|---|---|
| The exchange | Replay the deltas in the command | A delta has only new balances, so this needs the whole tree. |
| | Fetch each batch's opening, and check it | 256 slices of 200 assets are 1.7 MB a batch, and of 10,000 are 87 MB. |
| | Ask the ledger nodes | It adds work beside the commit path, and a split node's totals are on its workers. |
| | Ask the proof servers for their sums | Chosen. Those of ranges are added up. The sums are those servers' word. |
| An auditor | Read `totals` or `sums.*` | They hold only the newest batches, so a backlog would lose lines. |
| | A log of sums that is never synced | Chosen. Each line has a digest. |

A follower hands over each accepted batch's totals on a channel that it never waits for.

The auditor exports totals and limits as separate gauges, and Prometheus compares them. A jump cannot be found from scrapes, since the next batch may undo it, so the auditor keeps the largest for at least a minute.
`reserves.csv` is in the node's folder and not in `data/`, so that emptying the data does not silence the alerts.

## Numbers

A test build, 200,000 entries in 200 assets, 40 batches of 5,000 changes, on 32 cores with a load average of 130. The times are from `stream`'s line that the batch is saved. No batch was missed.

| | p50, ms | Worst, ms |
|---|---|---|
| `totals -c --follow` | 19 | 212 |
| `totals --auditor --follow` | 63 | 153 |
| The auditor's metrics, read every 20 ms | 48 | 146 |

The sum's cost follows slices times assets, and not entries. It was not timed with 10,000 assets.
