# The last changes before 0.4.0

A model that wrote none of them read every change to the product and its tests from `b6138b7c` to `112ab7cc`, and tried the riskiest on real processes.
*New* is a release build of `ae31a8f3`, and *old* is one from before these changes. The machine's load was 40 to 170, and each figure is from one run.

It found no fork, loss, wrong proof or falsely fresh answer. It found two causes of needless `stale`, one leak, and three tests that are less strict.

## Faults

**`a9421af5` made a level proof server say `stale`, on any MinIO.** Three ledger nodes reached one MinIO through a proxy that held each call. There were 50 proofs a second, and a batch half a second after each.

| Each call takes | Stale, old | Stale, new | Cause |
|---|--:|--:|---|
| 150 ms, for good | 21 of 1,168 | 168 of 1,190 | Nobody might read a slot during its write for 600 ms, and a round has 500. |
| 1.2 s, and then no time. The count is for the 25 s after that. | 1 of 1,146 | 139 of 1,195 | The waits went by the median of five reads that lie 4.3 s apart, so they stayed long for 13 s. |

`cbcd529f` bounds both waits. [A later run](#a-second-reader) found that it mends only the second row. With five ledger nodes and calls of 200 ms, the old build too had 9% stale.

**`e39485a6` left a leak on an idle proof server.** It looks in the store only after rounds of freshness have failed, and only a request begins a round.
A server that reached the store and no member showed a balance for a link that had ended 40 s before, and went on for 9 s. `POST /v1/changes` begins no round, and was answered for over 45 s, until the ledger's leave ran out.
Its test passed because it asks until it is refused. `d459aea3` has an idle server ask too, with a stricter test. A later run found the leak gone.

## What held

| Change | By reading | On processes |
|---|---|---|
| `a9421af5`, a follower's look | The argument for [one look](../one-look-for-a-round.md) holds. A follower that expects a slot still reads the one after it, and answers only with a slot that it has learnt. In the model that is a write which is sent and fails, beside `Learn`. Rules 4 to 6 there give the times of a quick store. | No fresh answer was over two batches old, with writes slow, refused or hung. While writes are refused, a proof takes 110 ms where it took 12, and none was stale. |
| The same, on a MinIO of four | | Five ledger nodes had 500 proofs a second. One server was frozen for 15 s and another slowed for 25 s, and then the leader was paused. None of 100,000 proofs was wrong. Side by side at a load of 166, the worst root took 20 s, against the old build's 48. In separate runs at lower loads, the slowed server made roots 14 s late against the old build's 8. |
| `b482b33d`, the gap in old hashes | A gap is hashed again only from a level that every later step has, and with no empty node. Records that end inside a gap, or whose gaps differ, cut the path above it. | Four proof servers of 32 to 128 MiB had 400,000 entries and batches of 5,000, with nine kills in each of two runs. In one the books nearly tripled. None of 25,636 proofs was wrong, and four in five named a root of the window. No metric shows that a gap was used: the sizes were chosen by arithmetic. The servers were overloaded, and over a third of requests got no answer, as with the old build. |
| `e0e24e4b`, packing | A part takes every source that overlaps it, and the merge drops the rest. When scattered parts are mended, each holds its neighbours' sources, which the memory's count leaves out. | The same runs had two keepers and `ROOTBOOK_SPANS=8,32,64,128,4096`. Blocks of all three sizes were made. `check --store` found no damage, and `restore --drill` reached the last root. |
| `719af98e`, dropped fallbacks | `19374bec` has all four routes. | Clusters of `19374bec` and `76499c28` were upgraded a node at a time, each server after the new `can-stop`, with a batch after each and a cold start at the end. |
| `22728d90`, spaced rounds | Only the time of a round changes. A request still waits for one that began after it. | In all the runs above. |
| `0ab19b04`, `b798a3c3`, `0747bf16`, `fc1bd194`, `ff93a092` | Nothing found. | The last three were not in the build. |
| `920e323d`, `fbd9db40`, `02d262a6`, `02cf4532`, `f535be64` | Nothing found. A group that fails halfway has counted only batches that are synced, and nodes that are all hindered still elect one. | None was in the build. |

**Not new:** one frozen MinIO server of four stopped roots for all of 80 s, [as before](../runs/first-fixes-tested.md). With no ledger, plain writes went on after 17 s. It is now [a known issue](../bugs/frozen-minio-server-stops-roots.md).

## Tests that changed

| Test | Verdict |
|---|---|
| `the_reference_is_what_the_code_makes` | **Less strict.** The page lost the flags, so the test no longer fails when a flag goes, becomes required or gets another default. |
| `a_keeper_node_away_from_the_anchor_packs_sooner_in_an_uneven_store` | **Its limit is looser:** five sixths of the time, from three quarters. It now also checks both windows. |
| `slow-anchor-makes-a-level-server-say-stale` | **Its control is easier:** calls of 0.1 s, from 0.3, at which it failed. The known issue now begins at 150 ms, and not at 250. |
| The disasters | As strict. The runbook has the same 15 commands, and each block still needs a test. |
| `can-stop`'s case of a server with no such route | It went with the fallback. |
| The tests of put-back anchors, and the checker's reasons | Stricter. |
| The tests that were split into files | No count of tests and assertions fell. |
| The other scripts of open bugs | Their verdicts have the same conditions. |
| [The testers' patch](../runs/finds-at-0-4-0.md) | The two that it marks are weaker, and a second reader found a third. |

## A second reader

Another model, which wrote none of this either, ran the fixes on a lightly optimised test build of `ac0b7192`, at a load of 35 to 100, and read the changed tests again.

**A steadily slow MinIO still makes more proofs stale than before `a9421af5`.** The set-up is that of the first table. Counts are of the last 25 s of each run, and no answer was falsely fresh.

| Each call takes | Stale at `ac0b7192` | For comparison |
|---|--:|---|
| 1.2 s, and then no time | 0 of 1,220 | 139 of 1,195 before `cbcd529f`. **Fixed.** |
| 150 ms, in two runs | **130 of 1,223, and 131 of 1,227** | 168 of 1,190 before `cbcd529f`. A release build of `ebda8326`, beside the second run, had 0 of 1,227. |
| 125 ms | 39 of 1,228 | |
| 100 ms | 0 of 1,227 | |

So needless `stale` begins between 100 and 125 ms. In each of those three runs it began 12 s after the delay, which fits the waits growing with the median read. The cause was not traced further.

**Two other fixes hold.** The idle proof server refused an ended link at the first request, and at all seven after it. An open batch now heeds `rootbook-flows`: it saved the true deposit, and rejected the batch that left it out.

| Test | Verdict |
|---|---|
| `members/interrupted-removal-cannot-be-repeated` | **Weaker.** The fourth try passes though the member was shut out before any repeat, and the repeat's exit code is never judged. `a_removal_that_reached_only_the_exchanges_folder_can_be_repeated` makes the old state by hand, and does judge it. |
| `field/crowd-on-a-pinned-batch-is-turned-away` | **Weaker:** it now tests `pin --serve`, and a plain pin still turns a crowd away. The finding would accept a manual that gives the rate, and the operator's guide does. |
| `known-followers/replaced-auditor-lets-two-histories-verify` | **Weaker, and not marked.** Its mend, from the earlier patch, revokes with `--last-batch 1`. That alone voids the first receipt, so the script is right wherever the newcomer counts from. With `--last-batch 2` it asks its question, and was right too: the second history got no receipt. |
| The rest of that patch | As strict, by reading. Dismissing the notice of a copied anchor takes a guard away, which makes a fork easier. |
| The idle proof server's test, in `d459aea3` | Stricter. It waits for the record with no request, and then the first request must be refused. |
| The four mended scripts of `874da681` | Their verdicts have the same conditions. Each was run, and showed its own fault, and each control was right. The slow anchor's control is easier, as above, and it needs 5 batches where it needed 11. |
| The generator's rule, in `b798a3c3` | Its checks are as strict: a request is timed from when it was due, and one with no answer counts at the full patience. **Its times beside a slow server are kinder.** All its users share what one has learnt, as behind a balancer, while each new client would wait 400 ms before it turned. So they cannot be compared with earlier runs as if only the servers had changed. |
| `a_node_with_a_slow_disk_takes_its_certificate`, in `8722809e` | It can fail. Its recipe made `certificates renew` exit 1 on `ac0b7192`, and without the delay it exited 0. It does not assert that the delay happened, and covers neither `add` nor the signing key. |

`8722809e` changes only time-outs, of calls that are safe to repeat. It was read, and not run. Its cost is that `certificates add` and `signing-key add` wait 20 s for a silent node, where they waited 2 and 3.
