# The Kafka connector, the fallback and the admin key, tried as a user

A model that wrote none of the code ran these on real processes: a debug build, on loopback, with the default folder store, on a busy machine. Each trial ran once. None is a measure of speed.

## The connector

The broker was Tansu 0.6.0 with three partitions, written by librdkafka with lz4. There were three ledger nodes. The books were checked by comparing the newest root with `rootbook root` of a separate model.

| Trial | Seen |
|---|---|
| 1,800 uneven transfers on random partitions, 255 repeats, and 120 debits up to 4 s before their credits. Two connectors, with 8 kills and 4 pauses between them, and 3 kills of the leader | The books matched. |
| Then every ledger disk was deleted with a debit held, and more repeats came. `restore` | The books matched once the connectors were restarted. Until then they wait, and say that their key is not in the roster. |
| A tombstone, bytes that are not text, 19 decimals, an overflow, an empty account, `1,000` | Each stopped it with the right offset. After `--skip`, the books matched. |
| No rows; a time a day ahead; a time in seconds; an id used again with other rows | The books matched, and the last got its warning. |
| 200, 1,500 and 3,000 early debits of different accounts | The books matched once the credits came. |
| A stop for an uncovered debit, then its credit and a new start | The books matched. |
| A topic that was made anew, and is longer than the old one | It stopped and said so. |
| A ledger of `76499c28` | It saves nothing, and warns only that "the leader is ledger-1". It went on by itself after a rolling upgrade. |

Four faults each have a script, whose control passes, and a line in [Known issues](../../docs/known-issues.md):

1. **The wrong debit is blamed.** An account with 1,000 is debited 800 and then 300, on one partition. The 300 is applied, and the stop advises skipping the 800. `hold_debits` picks by size, though within a partition the order is known.
2. **An old `--skip` drops an event of a new topic,** with no line in the log. `--after` and `--from` may stay in a unit, so a user may well leave `--skip` there too.
3. **Early debits hold up all other events.** With 3,000, it had set aside 510 after 26 s. A deposit on another partition was in none of the roots of that time, and its proofs were not `stale`. The guide says that later events pass a held debit.
4. **It advises `--decimal-mark`,** which it does not take.

## The fallback to a cosigned root

There were two proof servers of one key range each, and three auditors, who were stopped one after another. No answer was wrong, or old without `stale`.

- One asset, several, `--all`, `--separate` and `--json` each gave the older balance, with `stale` and the right count of batches behind. So did an asset that was newer than the cosigned root, as absent, and a server that had restarted.
- A trust file that demands all three auditors got the last root that has all three.
- `--batch` never fell back, and neither did `prove` of `76499c28`. That release's `verify` accepts the stale receipts, and says that they are stale.
- With the last cosigned root 135 batches back, `prove` failed. It was right again once the auditors were back.
- Half-closed callers and three pipelined requests got every answer, in order, including those that wait for cosigners or ask about the past.

## The admin key

With only `exchange/` and `trust.json`, no command changed the retention, pins, roster or trust file. The six routes for the administrator answered 403 to that key, and `retention --keep` and `unpin` of `76499c28` got the same.

- `desk add` exits 0 there if the roster has a desk already, and names a folder that is missing. `sites` exits 0 too, and leaves the roster as it was.
- `signing-key`, `move`, `relay remove` and `auditor revoke` stopped for other reasons first, so they did not reach the check for the key.

A cluster of `76499c28` with three ledger nodes saved batches through a rolling upgrade. It took `split-keys` twice while its followers were still old, and then a cold start and a `restore`. The submitting key was refused after the split and after the restore.

## Not tried

Apache Kafka, transactions, a broker that restarts with its data, a restore from the files of `--remake`, a bucket, the user's page, and `anchor found` from a copy of `exchange/`.
