# 0.4.0, checked from outside

A model that wrote none of the product recorded what clients sent and got while real processes failed, and held each record to [the promises](../promises.md).
The program was a release build of `ebda8326`, which is from before the crates were renamed and before the last fixes. [A repeat after those fixes](#the-repeat) passed all nine of its runs.

**No run showed a second header, a lost batch, a wrong root or a wrong proof.** There were two new faults. Seven of 33 runs failed: one on each of those, two through the recorder, and three that did not recover in time on a starved machine.

## The faults

1. **An open batch ignored the header `rootbook-flows`.** The clients' guide allows the header or a frame. With a `balanced` asset and a stated flow of 5, a true deposit of 5 was rejected as `unbalanced`, and a batch that left the deposit out was saved.
   A whole submit got both right, and the libraries send the frame. `frames` in `crates/ledger/src/leader/requests.rs` never read the header. A script of five seconds shows it every time, and it was handed on to be fixed.
2. **`stream` can exit 2 with no fault,** if `outcome` is asked of a batch just as that batch opens, even in the same folder. The guide names only a restart of the whole ledger, with the question asked elsewhere.
   That is safe, since the answer is `unknown`, and the next `stream` saved the batch once. A script showed it in 1 of 100 tries. The likely cause is that `take_ticket` cannot place a fence that falls within the span in which the batch began.

## How

The recorder and its checker are Python that shares no code with the product, and are not in this repository. The checker has its own tree, proofs, signatures and tokens, from the spec.
Each node has its own disk, and with MinIO or etcd its own network. A run has three or five ledger nodes, two relays, two or four proof servers and three auditors, on up to 20,000 entries.
Storms of faults alternate with calms, in which the cluster has 45 s to recover with nobody acting. These parts are new since `76499c28`:

| Part | What is done | What must hold | Reached |
|---|---|---|---|
| The early slot | Syncs are slowed, and the power is cut as soon as the anchor shows an early slot: to the leader, a majority or all. | Every older rule, and the anchored batch is published. | 91 such faults. In 10 cuts of the whole ledger, the anchor was seen to hold an early slot whose batch nobody had been told of. |
| Both auditor engines | One blind auditor has each, the open one has either, and a restart may switch. | Each cosigns every root. | 25 switches, and 70,753 cosignatures checked |
| Auditors' peers | They watch each other through ports and folders. At the end a bulletin shows a second header. | They agree. The ledger's signature on it halts both watchers, and a false one halts neither. | 4,302 bulletins, and 29 of each kind of header |
| Kafka | Two connectors on Tansu are killed and paused. There are repeats, early debits and events that need an approval. | Each root is that of whole events, each applied once. | 7,870 events in 643 batches, 83 kills, and a restore from `--remake` |
| Limits | They change every few seconds. Batches lie at the edge, and approvals are right, withdrawn, or for other rows or ids. | No breach is saved unapproved, and each rejection is true. | 248 rejections, and 189 batches let pass |
| Expiring links | Their time keeps changing. Tokens are new, old, early, altered, missing or another account's. | None is honoured or refused wrongly. | 4,180 visits, of which 2,425 had to be refused |
| The control record | Two copies of the cluster folder race. Keys and members change with no file copied to a running node, and nodes get their old records back. | One record has each number, all nodes get the newest, and old keys get 403. | 586 records, 30 changes of keys and members, 35 folders put back, and 647 tries of an old key |

**The checker can fail.** In three runs it was given falsified records, each with one event changed: a second header, another balance, half a Kafka event, an old link honoured, and so on. In the last two of those, all 24 lies applied, and it objected to each. In the first, 19 applied, and it objected to each.

## The runs

The machine's 32 cores also compiled and tested, at load averages of 90 to 730. So these runs say nothing of speed, and saved few batches. No seed was run twice.
The recorder grew between runs. Seeds from 95001 on are its last form, and took 473 s and 37 CPU minutes, three at a time.

| Seed | Anchor | Aim | Faults | Batches | Proofs | Proofs unanswered | Result |
|---|---|---|--:|--:|--:|--:|---|
| 91001 | Folder | Kafka, links | 33 | 93 | 2,097 | 0 | Passed |
| 91002 | etcd | restores | 14 | 129 | 3,273 | 0 | **Failed: the recorder.** `restore` rightly refused while a cut-off majority still ran, and the recorder did not stop it. |
| 91003 | MinIO | restores | 9 | 65 | 2,907 | 0 | Passed |
| 91004 | MinIO | members | 50 | 28 | 1,920 | 167 | **Failed: no recovery in 45 s.** Load 678 |
| 91005 | Folder | restores | 43 | 102 | 2,564 | 518 | Passed |
| 91006 | etcd | ranges | 17 | 6 | 1,983 | 55 | **Failed: no recovery in 45 s.** Load 678 |
| 91007 | etcd | early slots | 23 | 105 | 2,892 | 0 | Passed |
| 91008 | MinIO | early slots | 13 | 41 | 2,596 | 0 | Passed |
| 91009 | MinIO | auditors, expiry | 22 | 17 | 739 | 6 | **Failed: no recovery in 45 s.** Load 561 |
| 92001 | MinIO | links, old folders | 79 | 238 | 4,209 | 709 | **Failed: the first fault** |
| 92002 | MinIO | auditors, expiry | 73 | 423 | 3,785 | 0 | Passed |
| 92003 | etcd | early slots | 63 | 403 | 5,392 | 8 | **Failed: the second fault** |
| 92004 | MinIO | early slots | 17 | 65 | 5,039 | 0 | Passed |
| 92005 | etcd | early slots | 16 | 298 | 4,731 | 0 | Passed |
| 92006 | etcd | Kafka, restores | 43 | 162 | 3,185 | 1,973 | Passed |
| 94001 | Folder | Kafka, links | 34 | 75 | 2,360 | 273 | Passed |
| 94002 | etcd | restores | 69 | 356 | 6,130 | 130 | Passed |
| 94003 | MinIO | restores | 55 | 389 | 3,532 | 68 | **Failed: the recorder.** A node was down during `certificates use`, which named it. `retire` rightly refused, and the recorder did not do as it said. |
| 94004 | MinIO | members | 43 | 118 | 2,571 | 190 | Passed |
| 94005 | Folder | restores | 42 | 195 | 2,026 | 1,072 | Passed |
| 94006 | etcd | ranges | 32 | 144 | 5,596 | 93 | Passed |
| 94007 | etcd | early slots | 27 | 177 | 3,417 | 0 | Passed |
| 94008 | MinIO | early slots | 19 | 35 | 2,670 | 168 | Passed |
| 94009 | MinIO | auditors, expiry | 56 | 549 | 3,025 | 186 | Passed |
| 95001 | Folder | Kafka, links | 36 | 120 | 2,505 | 12 | Passed |
| 95002 | etcd | restores | 50 | 211 | 2,560 | 144 | Passed |
| 95003 | MinIO | restores | 19 | 59 | 2,775 | 75 | Passed |
| 95004 | MinIO | members | 56 | 124 | 2,120 | 73 | Passed |
| 95005 | Folder | restores | 40 | 182 | 2,551 | 474 | Passed |
| 95006 | etcd | ranges | 56 | 163 | 6,286 | 136 | Passed |
| 95007 | etcd | early slots | 31 | 243 | 3,921 | 168 | Passed |
| 95008 | MinIO | early slots | 40 | 192 | 2,883 | 2 | Passed |
| 95009 | MinIO | auditors, expiry | 55 | 278 | 2,656 | 82 | Passed |

Three trials came before these. Two passed, and in the third the recorder misspelt its tokens, so it could neither finish nor be checked.

**The three that did not recover** still saved batches, seconds apart, while their proof servers said `stale`. Where I looked, one `status` took 1 to 4 s and the lead moved for no fault. Two of them shared four busy cores with a third cluster.
I take that for starvation, and did not prove it. The same three kinds of run passed twice each at loads under 280. What they did answer was right.

In all, the 33 runs had 1,275 faults, of which 410 hit a submitter or the broker, and 12 restores. They checked 5,785 batches, 106,896 proofs, 7,793 receipts and 383 statements.

### What went unanswered

| Request | Answered | Refused for now | No answer |
|---|--:|--:|--:|
| Proofs | 106,896, of which 31,751 said `stale`; and 183 rightly got 410 | 3,924 got 503, and 2,282 got 404 for a batch that the server lacked | 6,782 |
| Submits | 3,458 saved and 1,056 rejected | | 2,750 `unknown` |
| `outcome` | 2,139 | | 46 |
| Receipts | 7,793 | 263 failed, for any cause | |

Each user asks one server, and goes on asking while it is down. The unknown submits include every batch that was put in a spool, which has no answer of its own, and calls that were given only 4 ms. The checker settled each from the roots.
Another 860 submits were cut short or left behind a rejection, and none applied.

### Seen, and not counted as faults

- 2,298 proofs said `stale` in a calm, all in eight runs on the starved machine. None did from seed 95001 on.
- Ledger nodes with a folder store exited seven times as they started, because a sync of that store was made to fail. They started once that was over.
- A worker ran on for 12 s after its `data/` was removed.
- A ready proof server gave one 503 for a key range whose holders did not answer, and `prove` once gave the batch before the newest.

## The repeat

Another model ran the recorder's last form once more, with new seeds, on a lightly optimised test build of `ac0b7192`. That is the final code but for the longer time-outs of `8722809e`.
The runs went three at a time on 16 cores, at a load of 35 to 100, and took 539 s. **All nine passed,** and the checker objected to all 24 lies.

| Seed | Anchor | Aim | Faults | Batches | Proofs | Proofs unanswered | Submits `unknown` |
|---|---|---|--:|--:|--:|--:|--:|
| 97301 | Folder | Kafka, links | 54 | 119 | 2,854 | 74 | 20 |
| 97302 | etcd | restores | 44 | 522 | 5,224 | 82 | 253 |
| 97303 | MinIO | restores | 16 | 135 | 3,196 | 0 | 30 |
| 97304 | MinIO | members | 64 | 262 | 2,902 | 116 | 168 |
| 97305 | Folder | restores | 33 | 73 | 2,518 | 474 | 16 |
| 97306 | etcd | ranges | 48 | 288 | 7,667 | 15 | 11 |
| 97307 | etcd | early slots | 35 | 133 | 3,264 | 0 | 20 |
| 97308 | MinIO | early slots | 32 | 210 | 3,284 | 2 | 54 |
| 97309 | MinIO | auditors, expiry | 53 | 295 | 2,661 | 129 | 266 |
| All | | | 379 | 2,037 | 33,570 | 892 | 838 |

They had four restores, and three power cuts between an early slot and its release. The first fault is fixed: its script now gets both batches right. The second did not arise, and its script was not run.

| Request | Answered | Refused for now | No answer |
|---|--:|--:|--:|
| Proofs | 33,570, of which 8,779 said `stale`; and 74 rightly got 410 | 301 got 503, and 598 got 404 | 892 |
| Submits | 1,255 saved and 439 rejected | | 838 `unknown` |
| `outcome` | 679 | | 17 |
| Receipts | 2,068 | 49 failed, for any cause | |

These are counted as above. Another 215 submits were cut short or left behind a rejection, and none applied. No proof said `stale` in a calm.
In the two runs with a folder store, ledger nodes exited 28 times on an error that the recorder gave to that store's syncs, and every calm brought them back. One `stream` exited 2 because a restore had replaced the exchange's key.

## Not checked

Large trees and batches, medium and large blocks, Apache Kafka itself, an HSM, keepers, two signers, `join`, changes of auditors, served pins, the link service, and upgrades.
The store and the anchor were never damaged or put back, and no follower was sent a wrong batch. Runs with expiring links had no clock jumps. With a folder there were no network faults, and no cut was seen to fall after an early slot.
