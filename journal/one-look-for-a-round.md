# One look at the anchor for a round of freshness

## The problem

With the anchor in a MinIO of four servers, no root was published while users asked for proofs. Each round had every ledger node
[read the next two slots](freshness.md#a-read-for-each-question), and the first of those is the name that the leader is creating. MinIO locks a name across its servers,
and a writer that meets a reader sleeps and tries again, for ever if readers keep coming. One server has a local lock, which hid this.

The same reads made 700 to 8,600 requests a second, four times the manual's bill, and stopped roots on a bucket that allows 300 a second.

## The rule

1. A round needs a majority's seals, and one answer whose node looked at the anchor after the request came. That answer has the node's own seal too, in case its anchor is a new one that knows little.
2. The leader looks. A node that knows of another leader skips it, or passes the question on if the caller wants a look from all. A proof server wants that from 100 ms after it has
   a majority and no look. A node looks for itself after 150 ms more.
3. A look reads the slot after the newest known. While the node is writing that slot, it reads the one after, and waits for the write to show what the slot holds.
4. On MinIO, a write first waits up to 10 ms for the reads of its name that are under way.
5. If a write takes over 150 ms, its slot is read once in each 150 ms. So a write that hangs does not make proofs stale.
6. The leader reads at most every 7 ms, and all the others together every 30 ms. Each failure in a row doubles a pause, up to 320 ms. Readers also [obey the bucket](pacing.md#when-the-bucket-says-slow-down).

`crates/ledger/tests/model/freshness.rs` checks rules 3 and 5 for a looker that was resumed with any call under way, beside a ledger that goes on, is restored or closes its anchor. Six weaker rules each break it.

## Options

| Option | Verdict |
|---|---|
| Always read the slot after next, and allow for two batches between | A prototype took roots from 9,732 to 133 ms at p50, with proofs at 7 / 13 ms. But nothing follows a closing marker, so a resumed machine calls an old root fresh for good. Two markers mend that only for new programs, and any released one can close an anchor. `catch_up` could miss two batches, and a lagging server needed the exact read anyway. |
| The same, with a new version of slots to keep old programs out | It would hold only after an upgrade step, and still leaves `catch_up` short. |
| Take a write that ends after the request for the look | The model breaks it: the answer may have been on its way when the snapshot was taken. |
| Only one reader; only pacing | In the prototype, roots took 577 and 366 ms at p50. Each still meets the write. |
| Followers always pass the question to the leader | No new header, but each proof pays a round trip between sites, and the ledger answers twice the calls. It is kept for callers that want a look from all. |
| Followers keep their leases | Each renewal reads the next slot at a moment that the leader does not choose. A new leader now pays three round trips once. |

The exact look costs proofs something: one that comes during a write waits for it. That is the tail below. A look also reads one slot where it read two, so a resumed machine
no longer notices an anchor that has lost exactly the next slot and kept the one after. Two lost slots always passed, and the guarantees assume that a bucket keeps what it has confirmed.

## MinIO's tags

A write on MinIO is a create, [a tag](write-once-slots.md) and a read. With one client and nothing else running, a MinIO of four held 97 of 320 tags for 100 to 490 ms, against 9 ms for the rest.
The first guess was that the create's lock lingers, but pauses of 1, 3 and 8 ms before the tag changed nothing. A tag is now sent again after twice the last one's time, up to three times. [The cause](minios-locks.md) was found later.

## Measured

Five ledger nodes, two proof servers, 50,000 entries and 500 changes every 500 ms, by `bench cluster`. An unoptimised build, with MinIO and the generator on the same four cores of a machine
whose load was 70 to 120. Each row is two runs of 40 batches, so the worst root stands for the tail. Times are in ms. No answer was wrong.

| Bucket | Build | Proofs a second | Roots, p50 | Worst | Proofs, p50 / p99 | Stale |
|---|---|--:|--:|--:|--:|--:|
| MinIO of four | One look | 0 | 73; 64 | 644; 440 | | |
| | | 1,000 | 95; 87 | 1,027; 481 | 15 / 325; 15 / 294 | 0 |
| | And repeated tags | 0 | 68; 74 | 279; 266 | | |
| | | 1,000 | 80; 107 | 818; 303 | 13 / 263; 15 / 167 | 0 |
| 200 requests a second | One look, in one run | 1,000 | 46 | 36,536 | 17 / 844 | 2,269 |
| | And readers that obey | 1,000 | 37; 40 | 62; 90 | 23 / 320; 18 / 350 | 0 |

With a MinIO of four, proofs still go with slower roots here. How much of that is the shared cores, and how much rule 5 and the followers' looks after a slow write, was not told apart.

## What is left

- Measure at full size, and over sites. [A smaller run on separate machines](runs/minio-of-four-on-machines.md) had roots go on.
- A proof that comes during a slow write waits for it, for up to about 200 ms. It could go once the create is answered, before the tag, if that is shown safe across MinIO's power cut.
- `require_open` and the followers' watch still read the next slot a few times a second, whatever users do.
