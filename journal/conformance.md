# Letting a stranger write an auditor

## The problem

Thirty copies of one binary agree even when they are all wrong. The spec is only as good as what somebody
else builds from it, and the suite only as good as the mistakes that it catches. So both were tested: the
spec by two implementations written from it alone, and the suite by planting mistakes.

## What the spec left open

The Python implementation passed 228 of 228 vectors at its first run, and its notes listed 17 guesses. The
TypeScript one also passed 228 of 228, and listed 15, mostly the same. Hashes and encodings needed almost
no guess. Time, restarts and failure did, and the vectors could not have shown those.

| Area | What the spec now says |
|---|---|
| Restarts | The run of headers must reach back to the last one accepted. A broken link or an incoherent table halts an auditor while it joins, too. |
| Own damage | With no piece at or before the last good batch, the auditor waits. It never skips a batch that it could not judge. |
| Keys | A header's `next_key` joins the keyring, so a `last_batch` still limits it. Evidence carries no handovers, so its checker needs them. |
| Forks | Headers differ if their hashes do, whatever their signatures. An auditor holds at least its last 100. |
| Evidence | The asset list, blinder and totals are bound to the signed tables. The witness's siblings matter only from the rule *subtree* on. |
| Limits | A million records is for sizing, and no rule. Nothing checks genesis's zeros. |
| Refusals | A repeated JSON field, a proof for no path, a certificate with an invalid account. A wrong number of slices is refused at step 6. |
| The feed | Look at another relay's head, since a live one may be cut off. Which failed posts to repeat. What each state means. `catch_up`. |

Reading all three implementations against that text, and running ours through the suite, found these:

| In | Fault | Found by |
|---|---|---|
| Rust | It checked coherence only once every slice had arrived. A ledger that signed an incoherent table and held back the slices never halted it. | Reading, then a new vector |
| Rust | It took a piece with bytes after its end. | Reading, then a new vector |
| Rust | It posted again for ever after a 400 or 413. | Reading |
| TypeScript | It called a slice of over a million records malformed. | Its own list of guesses |
| TypeScript | After a restart it carried on when no relay could link its saved header. | Its own list of guesses |
| TypeScript | It too waited for the slices before it looked at the link or the table. Over the line protocol it was right. | `conform --live` |
| Python, TypeScript | They gave up on cosignatures after a 410. TypeScript repeated them after a 413. | Reading |
| The spec | It said not to repeat after a 403, which none of the three obeyed. They were right: a relay may not have heard of an enrolment yet. | Reading |

The production auditor passed the first 228 vectors at once. The four new ones that it failed, the Python one passed.
One library fact cost time: `@fuel-ts/merkle` 0.103 does not hash its keys, so its key is our path, `H(tag)`.

## Testing the auditor that really runs

The line protocol hands an auditor bytes and wants an answer. Ours dials a feed and never says "refused": it
asks again. Calling the replica directly would have skipped the feed client, where the first fault above was.
A time-out for "refused" would be slow and flaky. So the test relay ends each stream after one batch, and reads
the answer from the next call: a cosignature, evidence, or the same request again. That holds for any auditor,
so the same relay, behind TLS, became `conform --live`.

## Planted mistakes

`scripts/interop/mistakes.py` plants 43. At first the vectors caught 37.

| Escaped | Why | New vector |
|---|---|---|
| Paths compared by their first 64 bits | Near twins always came in one batch. Random chains did catch it. | A lone leaf meets its twin. |
| An asset index read as one byte | No chain had more than a few assets. | 300 assets. |
| Ids compared as floats | Every id was small. | Ids up to 2^64 - 1. |
| A handover that lifts a key's `last_batch` | Only receipts had retired keys. | A chain that outruns its key. |
| A repeated path let through | The repeat tripped another rule, and the evidence showed the right fault anyway. | A new value twice. |
| A proof for no path | The rule was newer than the vectors. | That proof. |

Now all 43 are caught, by 251 vectors. Random chains alone caught each of the 15 in the tree, and shrank it to at
most 3 changes.

## Comparing heads

An auditor kept 128 headers, which is 64 seconds, so two that swapped heads by mail would have had no batch in
common. Keeping every header costs 62 MB a day. Keeping every 64th costs 1.4 MB a day, and any 128 in a row include
two of them. `compare` halts a running node by writing the evidence file that a halt leaves anyway, so an
auditor still listens on nothing.

## Which tree `explain` takes

A stopped node's folder was the obvious source and the wrong one. Its segments trail by hundreds of batches, and
rolling them forward by the published deltas gives replay's tree again, not the wrong one. What an exchange has is its
books, so `explain` takes a dump, or a piece. The evidence's witness stands for the auditor's side.

## The long runs

All were on a shared 32-core machine at a load of several hundred, so their times mean little.
The clusters ran under `eatmydata`, since the disk was shared too. Small and large batches had a cluster each.

| Run | Size | Divergences |
|---|---|---|
| Rust against the model, 8 tunings, AVX-512 and portable | 100,142,969 changes in 12,752 chains | 0 |
| Python against the model | 5,000,630 changes in 598 chains | 0 |
| TypeScript against the model | 5,017,406 changes in 781 chains | 0 |
| A cluster with all three, blind and open | 10,000 batches, 9,352,330 rows, down to the empty tree 191 times | 0; all 6 cosigned every batch |
| The same | 200 batches of 50,000 rows on a million entries | 0; all 6 cosigned all 212 batches |

Both cluster runs were repeated at `7737bd8`, after the store's tuning, as one cluster with real syncs: the 10,000
small batches took 296 s and the 200 large ones 284 s. All six auditors cosigned all 10,212 headers.
The differential run was repeated at `08ebdd7` with a limit of 400 s. Python, TypeScript and seven of the eight Rust
tunings (87,651,209 changes) finished with no divergence, and the limit cut off the eighth.

Against the lying relay each of the three passes all 103 cases, and `explain` upholds all 47 pieces of evidence
from each. Blind auditors go on past a wrong total or asset list, which they cannot see.

At `66d2771`, with the in-place engine, `JOBS=12 scripts/interop/run full differential` ran to its end in 269 s on 32 cores of
its own, without AVX-512. `mistakes` and `lies` ran beside it. `cluster` was not repeated at full size in this run.

| Run | Size | Result |
|---|---|---|
| Rust against the model, 8 runs, SHA extensions and portable | 100,196,216 changes in 12,736 chains | No divergence |
| Python against the model | 5,001,641 changes in 598 chains | No divergence |
| TypeScript against the model | 5,021,027 changes in 781 chains | No divergence |
| Vectors | 352 | All passed, but for 29 that TypeScript skips as unsupported |
| Planted mistakes | 45 | All caught |
| The lying relay | 107 cases for each of the three | All passed, and `explain` upheld all 47 pieces of evidence from each |
