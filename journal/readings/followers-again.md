# A second reading of the followers

Read: routing between key ranges, the proof client, the board, the relay, the logbook, the feed client's keys, trust and the keyring, the
reloading of files, and the output queues. Not read: the store's trail, the restore, and the Python and TypeScript auditors.

## Finds

| What went wrong | Harm | Why no test saw it | Fix |
|---|---|---|---|
| A receipt on a thief's chain verified under the trust file that retired the stolen key, if auditors had followed that chain first. With real processes: batch 700, under a key retired at batch 2. | **A wrong answer**, from all three verifiers and the page | No vector had a cosignature on a thief's header. The rule assumed that there could be none. | Auditors confirm no handover of a key that is [marked as stolen](../stolen-keys.md). One new vector. |
| With key ranges, a share that took its holder over `routing.timeout_ms` got 503 every time. | A root among the latest 100 was not provable | The tests set the time-out to a minute. | The holder sends heartbeats, and the time-out bounds its silence. |
| `prove --batch` gave up on such a root after 3 s, with or without ranges. | The same | No mock server was slow and alive. | Once all have timed out, it asks again, and waits while `/healthz` answers. |
| After an auditor had cosigned a thief's chain over 256 batches ahead, proof servers dropped its true cosignatures as too old. Hubs dropped old ones as repeats, and did not ask for them. | Cosignatures, and so receipts | The test of a flood checked only other auditors. | Batches far ahead of the node have a bound of their own. A hub counts a batch as cosigned only under its own header. |
| A bad sector in `stretches` stopped an auditor for good at its next new start. | No more cosignatures | The tests flipped bits, and never failed a read. | The file is set aside, and both are read slot by slot. |

The first was seen by hand, and the others in a test that failed before its fix. The hubs' part of the fourth was found by reading.

## Waiting for a root on disk

| Option | Why not, or why |
|---|---|
| A longer time-out | No length fits every ledger, and a dead holder would cost that long. |
| Keep the result for the user's next try | A cache, and each client would have to know to ask again. |
| **Heartbeats before the share** | Chosen between servers. The asker requests them, so servers of 0.3.0 mix with later ones. Such calls are counted apart, or 64 of them would hold up every proof from memory. |
| **Ask `/healthz` meanwhile** | Chosen for `prove`, since the public answer keeps its bytes. It comes second, so that one hung disk does not keep a user from the next server. |

## Which cosignatures a board keeps

Keeping the batches nearest to the node's own was set aside: a proof server that is catching up would drop the newest, which it is sent
only once. Keeping each `since` apart fails in a young ledger, where an auditor that joins afresh has the same one as before.

We first let a hub take every old cosignature and left repeats to its files. Each repost then passed through memory and every stream again,
and the hub still did not ask for what it lacked.

## A receipt that lacked a new auditor

A test with auditors of 0.3.0 once got 2 of 3 cosignatures. We gave a relay the new roster 2.5 s before the new trust file. A relay of
0.3.0 answered 400, the auditor gave up, and `prove` failed with a cosignature short. Today's relay answers 503, and `prove` succeeded.
That fix was already in, and reading found no second cause.

## Tried by hand

Each once, on the development build.

| Steps | Got |
|---|---|
| Kill the only relay as the only auditor starts on a backlog of 724 | All 726 batches have a cosignature on its disk. |
| `status` during such a backlog | 710, 623, 488 ... batches behind, each the true lag. |
| Two keys of one auditor running, the other two down | "1 of the 2 cosignatures". |
| A million entries, 130 batches of 50,000, `memory_mib = 780` | 100 of 100 roots proved. |
| A ledger key listed twice, `"require": [[1]]`, a form as an object, a joint receipt's entry as an array | Each refused, with its cause. |
| Ledger nodes write to a full pipe, and the leader is killed | The next batch is saved, and SIGTERM ends the others with 0. |
| 1,024 files allowed, and 1,100 idle connections to each ledger node | Batches are saved, and all stay ready. |
| A relay, a proof server and an auditor follow a thief for 699 batches, and the key is retired | The last two stop. With empty `data/`, all three are ready again, and a proof verifies. |

## What is left

- A relay that holds a thief's chain says `ready`, and `status` shows that chain's batch as the newest until the relay is emptied.
- After a `retire` without `--stolen`, receipts on a thief's chain that auditors cosigned still verify, as a released vector demands.
- A bad sector in `accepted` or `blinders` made a follower wait for its disk, until [the third reading](followers-third.md).
- The page gives up on a proof after 20 s.
