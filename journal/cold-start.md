# One rule for a cold start

## The problem

A ledger whose disks were put back looks, from inside, like one that was restarted. 0.3.0 [waited for a witness](old-disks.md#a-majority-of-old-disks),
and had been patched for four ways round that. Four more were then found on real processes, each ending in a second header for batch 2:

| Steps | What was taken for "there is nothing" |
|---|---|
| The signing key changes after the folders are copied. | A header under a key that the old folders lack. |
| Only the leader is shown the later header, and halts. | The halted node's refusal to answer its peers. |
| `exchange/seen` loses three bytes. | A file that does not parse. |
| All of the exchange's machines go back, and the auditors are paused for 5 s. | An auditor that has not spoken within a second. |

The code made each easy to write. It asked, judged and decided in one async function, and every answer passed through an `Option`, by `.ok()` or
`.flatten()`. `restore` had a second copy of the asking, with other mistakes: it took an emptied auditor for one that is behind.

## The design

Three steps, in `crates/ledger/src/witness`:

1. `survey.rs` asks, and gives a `Knowledge` for every follower: has this header, has none, or unknown. `restore` calls the same function.
2. `contradiction.rs` holds each header against the history. That is a table of 4 places by 3 kinds of signature.
3. `rule.rs` is a pure function from the answers to the names that are still awaited. `restore` calls it too, with no witness allowed to speak for another.

The tests run the rule on all 98,304 inputs for two servers and three auditors, one of them split. They check that losing an answer or a disk never turns
"wait" into "go", that it never goes on while the unheard could have made a receipt, that it is never laxer than 0.3.0's table, and that dismissing
those whom it names is enough.

**A wrong guess: that "unknown never turns wait into go" holds for every answer.** It cannot. If one auditor of 30 shows a later header and then falls
silent, the 29 others are enough. So what somebody has said is kept apart from whether they answer now. A later header is an *objection*, which is remembered
and passed to the other ledger nodes, and the property is tested on the answers.

## Choices

| Question | Chosen | Set aside |
|---|---|---|
| Which auditors are enough? | The unheard must be fewer than the trust file's largest demand: 11 of 30 must be heard. | *Any* demand that the unheard cannot meet. Six open auditors would then do, and a user's own trust file may not ask for open ones. *Every* demand: "at least one open" would need all six, so one dead machine would hang a start. |
| An auditor split by range | Unheard if any part is. | Counting slice by slice. It waits less only when many auditors each lack a different part. |
| An empty auditor | Unheard, once `data/audited` says that enough auditors have held a header. | Always unheard. Auditors take ten minutes to join 300 million entries, and a restart in that time would need an operator. They cannot join during the wait either, since a waiting ledger feeds nobody. |
| An empty relay or proof server | It has answered, so it holds no later header, but it vouches for nothing. | Awaiting it like a silent one. A power cut soon after a relay was replaced would need an operator, although the auditors show that no receipt exists, and nobody else holds anything. |
| A later header under an unknown key | From the exchange it halts the ledger. From a follower it holds up a cold start, until that follower is dismissed. | Halting for anybody's. An outside auditor could then stop the roots with a key that it made up. Fetching the handovers from whoever showed it: auditors and the exchange cannot be called. |
| A halted node | It posts the header to its peers for ever, and they halt without a leader. It gives no testimony, so a peer that starts awaits it. | Only answering when asked. Peers that are already vouched for do not ask. Judging behind a read barrier, as for other headers: the last node standing has no majority to get one from. |
| Silent ledger nodes | All must answer, or be named. The roll call has just needed them all anyway. | A majority, as before. The silent one may be the one that was shown the header. |
| The operator's word | `rootbook dismiss`, to running nodes, for one start, and only for names that are awaited at that moment. | A flag on `node`: it needs a restart of each, and would stay in a unit file. Taking the member out of the roster: it stays in the trust file, where its cosignatures still count. |

**What it costs.** A cold start now needs a third of the auditors, where the exchange's own header used to be enough. And if two thirds of the
auditors lose their disks just before most ledger nodes restart, a person must act. `torture` now plays that person, for empty members only.

## A seal that only a log holds

`restore` used to apply every seal in a surviving log, as Raft would if it elected that node. But a leader can die with a seal that only it has, the
next leader voids it, and `outcome` says rejected. Dropping such seals is no better, since a published one looks the same. No rule on one disk can
tell them apart, and the exchange knows: it was told `saved`, or it was not. So `restore` refuses until it is given `--last-saved-id`.

An id was chosen over a root, since empty batches repeat roots. An id can be reused after a rejection, with other rows, so the runbook has the
exchange send those ids again: other rows are then an error. The word also works the other way. An id beyond all that is at hand is refused.

## Volumes

`restore` renamed `data/` aside and renamed a new one into its place. That fails on a mount point, after the keys have changed, and moves a link
off its volume. It now never renames `data/`, and moves what is in it. The old contents go to `data.old-N` beside it as before, or inside it if that
would cross file systems. Comparing device numbers first was set aside, since a bind mount has the same number and still refuses the rename.

The same kind was in `init`, `backup` and `genesis`: a fresh volume holds `lost+found`, and so was "not empty". And a node that waits for `genesis` took an
empty volume for data that it already had.
