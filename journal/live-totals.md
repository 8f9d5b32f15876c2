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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Live totals and reserves

`totals --follow` prints a line for each batch as it is published. An open auditor of every slice reads its own running node's folder. The exchange, with `-c c`, asks its proof servers, which check each batch's totals against its header.

An alert is raised when a total is above `reserves`, or when one batch moves it up or down by more than `jump`. An empty field, or an asset that is not listed, is not watched. A listed asset in which nothing is owed gets a warning, in case it is misspelt.
Without `--follow`, the command checks any one batch, and exits 1 on an alert. With it, the file is read again as it changes, so lower reserves raise an alert on an idle ledger too. That one goes only to standard error, until the next batch.
With `--json`, each line has what `totals` prints, and a list of `alerts`. A reader that falls over 1,024 batches behind, or fewer with over 128 assets, is told which it missed. A total that moved by more than `jump` over that gap gets the alert `may have jumped`, and is in the next line's `moved_while_missed`, not its `alerts`. A jump that is undone within the gap does not show.

For Prometheus, put the same file in the open auditor's folder as `reserves.csv`, and set its `monitor.listen`. The monitor cannot reach an auditor, so give that port a scrape job of its own. The rules `TotalOverReserves` and `TotalJumped` compare its metrics, which are exact to about 15 digits, and show no jump over batches that the auditor skipped.
