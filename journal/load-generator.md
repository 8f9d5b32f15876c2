# The load generator

It has to check every answer at any of 100 roots, for books of 300 million entries, without becoming the
thing that is measured.

## The model

A proof for "the newest root" names its batch only in the answer, so expected balances cannot be worked out
when the request is planned. The model has to answer for any entry at any recent batch, at once.

| Option | Why not |
|---|---|
| A map of amounts, with undo logs | 16 bytes an entry for the amount alone: 4.8 GB at 300M, beside the nodes under test. |
| A byte for each entry, and a second model that trails by the window and checks answers later | The smallest, but a wrong answer would show 50 s late, and answers pile up meanwhile. |
| **The number of the batch that last wrote the entry** | Chosen. |

Only the third was built. An amount is a function of the seed, the entry and the batch that wrote it, so
four bytes say everything, and a credit is simply the difference between two such amounts. Each batch keeps
a map of the words that it replaced, and a lookup walks back through those. An entry's amounts differ from
batch to batch, so a proof from the wrong version does not match by luck.

Measured on a busy Zen 5 machine:

| | 20M entries | 300M entries |
|---|---|---|
| Make and encode 50,000 uniform rows, one core | 21 ms | 32 ms |
| The same, skewed | 14 ms | 20 ms |
| A balance at a random root, uniform | 0.21 µs | 0.26 µs |
| The same, skewed, where busy entries have long chains | 3.0 µs | 1.5 µs |
| The final root, 8 threads | 5.5 s | 79 s |

So one thread makes 1.5 to 3.5 million changes a second. The final root hashes each name twice, to need one
byte an entry instead of 64. A proof costs the generator about 45 µs in all on Zen 3, against 52 µs in the
server, so 200,000 a second takes it nine cores.

Batches depend only on the seed and the traffic flags. `load.json` records the flags of each run, and the
next run replays them up to the ledger's head. That is also how the crash test gets a model of a cluster
that died with batches on their way.

## Time

Tokio's timers tick in milliseconds, and the target for a proof is 5 ms. So one plain thread closes batches
and another releases proofs, in bursts 250 µs apart. There is no warm-up to leave out: the timeline shows the
first seconds for whoever wants to discount them.

## Bugs in the generator

- **It collapsed under overload.** A request had 5 s from its scheduled time, and was cancelled then. Once
  the queue was 5 s long, every request was sent just before its deadline and dropped with its connection.
  On an oversubscribed machine it reported 21,574 proofs of 300,000, and none at all after the seventh
  second. Now the deadline only stops new tries.
- **Batches were a row short,** twice in 30 million rows. An insert that found no empty entry fell back on
  its last try, which a batch of balances might already name. The runs in `docs/performance.md` have this.

The checks are themselves tested by giving the model other rows than the ledger got. Every proof still
verifies, and both the balances and the final root are reported wrong.

## What it found in the cluster

The first run at 20M entries with 30 auditors, on one Zen 3 machine, had no wrong answer and a growing
backlog. Each row is the main job; the first two ran for 60 s and the others for 300 s.

| Commit | Followers' data | Published p50, p99 | Cosigned p99 | Late roots | Backlog |
|---|---|---|---|---|---|
| `45de017` | the ledger's disk | 148, 757 ms | 1,970 ms | 6 | 5, growing |
| `cdd3255` | memory | 58, 280 ms | 1,648 ms | 0 | 4, drained |
| `fc4f0c9` | the ledger's disk | 59, 207 ms | 527 ms | 0 | 2 |
| `fc4f0c9` | the ledger's disk | 58, 130 ms | 440 ms | 0 | 1 |
| `fc4f0c9` | memory | 57, 72 ms | 416 ms | 0 | 1 |

The first guess was processor time, since each auditor had one hashing thread. The ledger's own stages said
otherwise: 175 ms passed between a majority agreeing and the seal, a step that hashes nothing and syncs once.
Folding rewrote every tree each 240 batches, and 35 trees wrote about 350 MB/s to one disk. A like disk took
520 MB/s, and took 2.8 s to delete 2 GB, because it was mounted with `discard`. Each auditor also waited for
its own sync before replaying the next batch, so once the two together passed 500 ms it could never catch up.

Between the first row and the third, folding slowed to once in 600 batches, replay moved beside the sync,
auditors got a lower priority, and the tree update got cheaper. They were not measured apart.

What remains is the tree update, at 41 of the 57 ms, and a tail on one disk in the minute after the followers
have written their snapshots.

## More than one generator

Batches follow from the seed, so a generator that only asks for proofs makes them too, eight ahead of the newest signed header
that it has seen. Generators need no channel between them.

Opening 256 TLS connections put 100 ms in the p99 of short runs, and a pool that let idle ones lapse would do so again after
each stall. Kept-alive connections are now opened first and used in turn, and `--new-connections` measures handshakes.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Method

| Form | Flag | What is timed |
|---|---|---|
| Whole | | Nothing of a batch is touched until its close. |
| Streamed | `--streamed` | Each row is added to an open batch at its own time, and the last at the close. Busy and quiet spells differ in pace by up to 16 times. |
| CSV | `--csv` | The file is written beforehand, and `rootbook submit` is started at the close, or once the batch before is saved. |

**Nothing is left out.** A request that no server answers is given up after 5 s, and a batch 30 s after the
load ends. Both enter the percentiles at the time they were given up on.

**The load.** Of the rows, 90% update an entry, 5% insert one and 5% delete one. One batch in ten gives new
balances, and the rest give credits and debits. Half of the proofs name a root from anywhere in the window, and
about one in nine is of an absent entry.

**Users.** `--whole-checks` makes a user's own calls on a new connection, and `--page` those of the page. `--linger` keeps them connected afterwards.
With `--distance-ms` and `--slow-users`, the generator plays their round trips and TCP's slow start, and each tries only once. One who is turned away enters the percentiles at 5 s, and `served_p50_ms` leaves them out.

**The checks.** Each of these counts in `wrong`:

- a proof that does not verify under a signed header, or whose balance is not the model's at that batch;
- an answer called fresh that is more than 2 batches behind, or a root in the window refused as too old;
- two roots or headers for one batch, from any nodes, or a break in the chain of headers;
- a valid batch rejected for good, a bad cosignature, or a node that halts;
- a final root that differs from the model's, which is hashed from the definition without the store.

Each run ends by proving every root in the window on every live proof server. The exit code is 1 if anything is
wrong, a batch was never published or cosigned, a root of the window was not proved, or no proof was answered.

### On other machines

```sh
rootbook bench init c --entries 300000000 --hosts ledger=a,ledger=b,ledger=c,d,e,f --no-data --store s3://BUCKET/PREFIX
# Copy each c/NAME to its machine. On each ledger machine, with the same --entries and --seed
# (and on any follower, to spare it the download):
rootbook bench genesis c/ledger-1 --entries 300000000
# On every machine, for each of its nodes:
rootbook node c/ledger-1
# Anywhere, with c/exchange, c/trust.json and c/load.json:
rootbook bench cluster -c c --seconds 3600 --timeline seconds.jsonl --table table.md
```

`--table` writes when batches reached each stage on each machine. It must reach the servers' member ports.
A later run carries on from the last, by making its batches again from `load.json`. Only one generator may submit,
and nothing else may. Any number may run beside it with `--proofs-only`, starting after it and ending before it. Give them
its `load.json`, or on a new cluster its traffic flags. They report `entries` and `provable_roots` as null. The secret follows from the seed, so such a cluster
is for made-up books alone.
