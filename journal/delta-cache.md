# A feed server's deltas are a cache

Each feed server kept eight days of deltas, and decided alone when the last copy went: by its clock, its free bytes and inodes, and its peers' lists. A brief shortage erased history,
and waiting ten minutes before erasing stopped batches. Five mechanisms fetched a missing delta. The store now has every kept batch, so nothing that a node drops is lost.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How large? | 4 GiB and 4,096 files, and whatever is above the owner's floor. A follower's restart needs 1.75 GB. | An age, which needs a clock. |
| A disk smaller than that | Drop at once while under 512 MiB or 1,024 inodes are free, or a write finds no room | No look at free space. The log keeps a reserve, so it refuses batches before the cache's own write fails, and nothing would ever make room. |
| A relay lacks a batch | The store, and after 250 ms the ledger nodes' caches too. A repair uses the same fetch. | The store alone: a joining follower would wait out its outage. Ledger nodes first: their links carry the roots. |
| What is fetched | 64 MiB of memory that readers share, filled up to 16 batches ahead | Into the cache, where one reader of the past would push out the present. |
| A relay or ledger node is far behind | It asks for cached batches only, gets 410, and skips ahead as before | A limit on the distance: within it, a silent store would hold up new batches. |
| Who gets memory for a block? | Two stretches at once, each kept while it is read. Others wait, with heartbeats. | Evicting the oldest: three readers would waste each other's passes. |

## Catching up

`cargo test -p rootbook-feed --test feed -- --ignored --nocapture speed` has one reader follow through a relay, over pipes, without replaying. The store is in memory, with 30 ms a request and no limit on bandwidth.
These are two runs of a test build, at a load average of about 60 on 32 cores. Unpacking had two threads of low priority.

| From | Changes a batch | `unpack_bytes` | Batches a second |
|---|--:|--:|--:|
| Own objects | 50,000 | | 88; 98 |
| Small blocks | 50,000 | 1 GiB | 37; 16 |
| A medium block, in one pass | 5,000 | 1 GiB | 237; 300 |
| The same, in 16 passes | 5,000 | 64 MiB | 42; the other run was cut off |

## Large blocks at full load

A block is in order of path, so each stretch of deltas costs a pass over all of it. Past the eight days of own objects, that is 65 GB and 6.6 billion changes. No such block has been timed, so this is arithmetic.

One thread decodes 35, 41 and 54 million of its changes a second (`cargo test -p rootbook-archive --lib -- --ignored --nocapture speed`). So two take 80 s a pass, and the changes that are wanted take a second for each 1.2 million, as above.
The table's last row was ten times slower than that, with an entry for each change and with its threads starved. At that rate the last two rows below would only about break even.

| `unpack_bytes` | A pass gives | For each day caught up: passes; read | Hours at 10 Gbit/s; at 1 |
|---|--:|--:|--:|
| 1 GiB, the first default, and still a ledger node's | 107 s | 800; 52 TB | 20; 116 |
| **16 GiB: half of a relay's 32, which is its default** | 29 min | 50; 3.3 TB | 3; 7 |
| 32 GiB | 57 min | 25; 1.6 TB | 3; 4 |

So the first default would hardly have gained on the ledger.

Two other remedies were not built. Keeping own objects for 35 days adds 12 TB to 330, but misses 35 bytes a change after a week. Unpacking a whole block in one pass needs 330 GB of scratch disk on a relay.
