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

`cbcd529f` bounds both waits. It was read, and not run on real processes. With five ledger nodes and calls of 200 ms, the old build too had 9% stale.

**`e39485a6` left a leak on an idle proof server.** It looks in the store only after rounds of freshness have failed, and only a request begins a round.
A server that reached the store and no member showed a balance for a link that had ended 40 s before, and went on for 9 s. `POST /v1/changes` begins no round, and was answered for over 45 s, until the ledger's leave ran out.
Its test passed because it asks until it is refused. `d459aea3` has an idle server ask too, with a stricter test. It was read, and not run.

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
| [The testers' patch](../runs/finds-at-0-4-0.md) | Only the two that it marks are weaker. |
