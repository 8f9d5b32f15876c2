# What the checks excuse

Over several rounds, the checker and the simulator came to excuse things, often just after a run had failed. Each excuse was
read again against [the guarantees](../docs/guarantees.md). It went if a fix had made it needless, or if it could hide a broken promise.

The first part lists those that stand in 0.4.0. A model that wrote none of them took it from the code of the checker, the simulator's judges and operator, and
`torture`'s clients. It leaves out the scenarios' own demands and the outside check's storms. "Wide" marks one that excuses more than the guarantees do, so that a fault could hide there.

## Excuses that stand

### Second headers and lost disks

| Excuse | Why |
|---|---|
| A second header that nobody in reach held, once the anchor and most ledger disks are lost | The guarantees say so. Nothing that the ledger can reach knows of the first. A scenario allows none. |
| There, a ledger disk that arrived after its node had passed the rollback check, while most ledger nodes ran on | It has 0.6 s to speak, and is blamed after that. So has a node that halted on the first header. |
| There, auditors that have the first header, if a disk went back to before the ledger had followers | Such a ledger waits for no auditor. |
| A forgotten rejection or batch, after the same loss | Not if the submit shows the ledger that batch. |
| A ledger that saves nothing after most disks are lost | It may wait or halt. With a sound anchor and a backup it is restored and must recover, except with `--members`. **Wide:** in the other runs, a wrong wait would hide. |
| No full recovery after that loss, once any node has halted | A contradiction halts a node for good. **Wide:** one halt excuses every node, and any halt of a ledger node or worker passes. |
| A second cosignature by an auditor whose disk was damaged or failing at any time | **Wide:** the simulator does not track what a fault destroyed, so one passing disk error is enough. |
| A halt that blames `node.toml`, while that file is put back | It ends with the restart on the mended file. |
| No batch while a minority is away, if the anchor was harmed or the absent and the bad disks are no minority | Only the absent may have the rows of an anchored result. |

### Answers to the exchange

| Excuse | Why |
|---|---|
| Any submit of the id that could have applied, and gives the root | The promise is one whole submit. If another was called saved, that is `SavedWithOtherRows`. |
| `fenced` after a call that was given up, or across a restore that succeeded or was killed | That call may arrive at any time, and a restore fences every ticket. |
| `fenced` and `after_rejected` from an `outcome` about no particular submit | The question itself raises a fence. `after_rejected` is not held against a submit there. |
| A logged reason from `outcome` after `disk_full` | An earlier attempt was rejected, and its answer lost. That reason is still held against the rows. |
| `disk_full` for 10 s after a full or failing ledger disk, and always in a record with no faults | A node learns of room only when it next writes. |
| `retry` for a garbled chunk | Rows are logged before they are checked. It decides nothing, and `WrongRoot` would show a trace. |
| Either limit, and either verdict on an approval, while a change of it is unconfirmed. Either verdict after a restore. | The call may land at any time. A restore from the store forgets approvals, and one from survivors does not. |
| A batch that is dated before its close, within 60 s of a clock's jump | Slow ledger clocks hold time back. **Wide** in the simulator, where any earlier time passes once a clock has jumped. `torture` allows 250 ms of drift. |
| Any reason for which the simulated spool stops at an overdraft or at "different rows" | **Wide:** the record has no answer for such a file, so only the chain is judged. The runs without a spool check those reasons. A stop at a limit must name one that was set, and a greater amount. |
| A batch or header that the record lacks, if the recorder was killed | It may have heard of batches whose headers it had not fetched. |

Only `most_in` is ever set, so no recorder judges the other limits or flows. The commands' tests do.

### Proofs

| Excuse | Why |
|---|---|
| Refusals by a server that has yet to answer since its last fault, has fallen out of the window, or says that it is at its limit | It may be catching up, or start again from a snapshot. |
| Refusals by a server whose disk was ever damaged, and `stale` from any server after any damage | Damage can lie unseen, and be repaired at any time. **Wide:** it lasts to the run's end, though the last look must be fresh. |
| Refusals and `stale` with `--ranges` | A server needs the holders of other ranges. **Wide**, but [the narrower rule was wrong](#rules-that-were-tried-and-are-wrong). |
| `stale` during any fault, after a loss of most disks, and until a harmed anchor is replaced | With a bucket or etcd, a fresh answer needs the anchor. Only a folder's scenario demands fresh proofs while it is away. |
| Silence and `stale` on real processes | Other programs can hold up a server for any time. The simulator judges both. |
| `AnswerBeforeCatchingUp` in the simulator | It is judged only on real processes. **Wide** there: a feed server that is down counts as a source that is behind. |
| Refusals in the check from outside, and a relay's word in a run by hand | That recorder sees neither faults nor disks. |
| No bound on a gap in proofs while every server is struck | None is promised. An outage of the store or anchor is timed only if it comes alone. |
| An old proof may take any part of the 75 s that the history is given | `prove` waits as long for a live server. |

### History

| Excuse | Why |
|---|---|
| Pins, ages, headers and cosignatures from before the store was emptied or put back | It owes all later ones. `anchor found --lost` counts as such a loss if an object is damaged just then. |
| A batch that was let go may come back and be pinned, after a restore with a backup or a loss of the store | After a restore, only if it was not pinned when it went. |
| A batch may go at the shortest retention that was asked for, granted or not | An order that failed may have landed. After a loss of the store, any earlier retention counts. |
| A damaged object stays unmended if it has expired, or is a small block of which a large one has replaced all | Every kept batch must still be rebuilt. |
| An auditor that the floor passed starts afresh | It owes every batch after its first at or above the floor. |
| An auditor whose disk was ever harmed owes no old cosignature | **Wide:** it may have lost none. It must still cosign the last batch. |
| `torture` rebuilds an even sample past 1,500 batches or 30 million entries | Time. The simulator rebuilds all from the store, and asks the nodes for the pins, the floor and two more. |
| The simulator demands no old headers of relays | Their caches may be too small. Ledger nodes and the store owe them. |

### What the operators do

| Excuse | Why |
|---|---|
| The simulated operator dismisses a follower that is called empty | Only one that was wiped, put back, added, named `--absent`, or has yet to join. A server from `init` that has yet to join goes only once a witness is lost. |
| It dismisses one that is called refilled, or names it `--absent` | Only one that was wiped or put back, or was never level. |
| `torture` dismisses one that is called empty or refilled | Only if one of its faults has harmed that disk. |
| `restore` may lose what only the auditors named `--absent` had cosigned | Saved and anchored batches are still owed. Named are revoked auditors, all of them if there is no relay, and, late in a run, harmed followers that the refusal names. |
| `restore` is given the rows that it asks for | Not those of a stored batch, nor of one that sound relays with large caches reached. **Wide:** once the store was lost, no batch counts as stored. |
| `--accept-damaged-log`, `--lost` and `--lacks` are given on request | Only if that disk or the anchor came to harm. `--accept-gap` never is. |
| `anchor found` is repeated when `status` advises it | Only after both a real harm and the loss of most disks. False advice in such a run would be followed. |
| The operator writes the newest anchor into the `node.toml` of a node that is new or unlisted | The folder that it came from may have been put back. |
| `backup --verify` is tried again with the first trust file | Only under a roster that a fault has changed, and on the refusal that asks for it. |
| A backup lacks a wounded object, or the newest batch | The first only after a run that failed or was cut short, and the second only while the ledger stands still. It is judged by the product's own `--verify`. |
| Commands fail during the faults, and `prove` and `pin` at any time outside | What they print must be true. In the simulator, `restore`, `anchor found` and a backup must succeed within 40 s of the storm's end. |
| A node on a real machine exits with code 1 | It may stop after a failed sync. A panic or a signal fails the run. |
| The operator begins no second removal while one is pending, and with `--limits` a watching one changes no key | Both only cut the workload. |

### Elsewhere

- The planted bugs `2-discard-keeps-hashes` and `3-short-window` are caught by unit tests, in place of the simulator and `torture`.
- TypeScript skips the vectors in `conformance/v1/optional/`. Its own tests demand an answer to every other.

The rest of this entry is how the checks came to be so. [Later readings](readings/README.md) have more.

## Removed

| Was excused | Now |
|---|---|
| A `restore` that lost a cosigned batch, once any `--absent` was given or an open auditor was harmed | It fails unless each cosigner was itself named, or had its disk emptied, put back or damaged. |
| All of recovery, after a loss of most disks | A ledger that saves another batch within 10 s of the faults' end must recover in full. About one such run in three does. |
| A removal of a member that failed after such a loss | The operator finishes it, and begins no other meanwhile. `--members` seeds 8 and 71 had left one half made. |
| Any cosignature on an excused second header | The run goes on for 7 s. An auditor whose sound disk has the first header must not cosign the second. |
| Any 503 or silence during faults, and any 404 for a named batch | A server that has answered is owed until a fault strikes that server. Silence counts only in the simulator. |
| Any `stale` during faults | In the simulator, a server that is level must not say so between a fresh answer and the next fault. |
| Fresh answers that went back by a batch or two | They fail, in every record that has the starts. |
| `fenced` after a retry, or with most ledger nodes away | It fails. A retry is told the first reason, and a submit that cannot be placed is `unknown`. |
| Any `fenced` in `torture`, and any after an earlier question in the simulator | An `outcome` or another submit's rejection must have overlapped the submit, or have gone unanswered. An unanswered submit counts only if it could raise a fence: it overdrew, may have been out of turn, may have met a full disk, or `outcome` had been asked. |
| A submit that the outside recorder gives up for `fence_may_be_older` | The polls must show trouble within a second of the question, or most ledger nodes away since. |
| Any `disk_full` | A ledger node's disk must have been full or failing within 10 s before, if the record has the faults. |
| `retry` under any HTTP status, for a garbled chunk | Only under 200. |
| Recovery shown part by part | One look must show all of it, in all three recorders. |
| A relay's word that it holds a delta | The outside check's test also looks at the relay's disk. |
| The monitoring tests without Prometheus, Chromium or the right to mount | They install what they need, or fail. |
| Any `overdraft` or `too_much_in` from an `outcome` about no particular submit | It must be true of a submit of that id that had begun. |
| Any stop of the simulated spool at a limit | It must name a `most_in` that was set, and a greater amount. |
| No saved root from put-back nodes, if some had halted and others waited for an anchor | The test follows the manual in every case, and demands that root. |

## Changes that are no stricter

The simulated operator dismissed an empty auditor that had yet to join, but not such a relay or proof server. In seeds 223 and 2416 the ledger rightly waited for one, for ever.
The operator now dismisses an empty server that has never sent a header, and still none that has sent one and kept its disk.
That is an easing. Seed 223 passed before [the fix for empty disks](bugs/empty-disks-vouch-for-one-from-before-the-first-batch.md) and failed after it, so that fix probably caused the wait.

A model that reviewed these checks found this dismissal unconditional, so that it would hide a first start that wrongly awaits empty servers.
It is now allowed only once a follower that had sent a header was wiped, put back, removed or named absent.

The same review found two rules looser than before. Any unanswered submit excused a later `fenced`, and nothing checked `fence_may_be_older`. Both are as the first table says now, and a falsified record tests each.
The first still allows the simulator two causes that it once did not: an unanswered submit that may have been out of turn, or may have met a full disk.

Two changes remain no stricter:

- The operator begins no second removal while one is pending, which cuts the workload.
- The test `a_relay_that_has_not_finished_copying…` demands a refusal at all times, but the right reason only in the end. An earlier reason must blame the other relay.

## Changed checks, judged by a reviewer, a model

| Change | Verdict |
|---|---|
| `e4b7fa4b`: no full recovery with a halted node | The old rule was wrong, since a contradiction halts a node for good. The waiver is wider than needed: any halt excuses every node. It was not narrowed, and applied in none of 233 disaster seeds. |
| `4e7ec045`: `AnswerBeforeCatchingUp` | The old rule was wrong by promise 5. The new one is wider than needed: a feed server that is down counts as a source. |
| `059b74e9`: fences and dismissals | Each rule is stricter than before. |
| `15ea5a96`: a `PUT` after a restore | The old test was right for `dcf91ee`, whose behaviour was given up for safety. The rejected id is held as strictly. |
| `0fe294a4`: a long post in TypeScript | The old test raced a timeout, after which the spec asks only for the last 100. The new one fails if only 100 are kept. |
| `a_relay_that_has_not_finished_copying…` | It hides no wrong agreement, since each call must refuse. |

Of those seeds, `--members` 380 fails at `faa4ae0a`. After every ledger disk was rolled back, one node halted at batch 0 on header 3, and four went on. Whether that halt is right is not known.

`torture` missed the planted bug `5-answer-at-once` in seeds 1 to 5, on a loaded machine. With the records of seeds 2 to 5 edited so that no source was behind, it still found nothing, so the eased rule is not the cause. At `cf40806d`, seed 1 caught it.

The tests of `8d074883`, `75a96bea` and `e4f2ee72` fail without their fixes. The last one's TypeScript test missed the check while joining, and has gained a case that fails without it.

## Rules that were tried, and are wrong

| Rule | Failed in | Because |
|---|---|---|
| With `--ranges`, a server is owed while no proof server is struck. | 8 seeds of 100 | In the three that were read, another range's holder was still catching up or behind. |
| After a loss, a ledger that is `ready` on every node must save a batch. | 8 of about 350 disaster seeds | In the three that were read, the exchange named a lost id in `after`. |
| After a loss, a ledger that saves a batch must recover in full, even if a node has halted. | `--members` seed 23 at `5e1b99ab` | A rolled-back node rightly stayed halted, while two that had the header went on. |
| `stale` is false after any fresh answer. | 3 of those | In the two that were read, the ledger had lost most disks and then halted, with no new fault. |

## New tests

| Of | Test | Seen to fail without the code |
|---|---|---|
| The room that a pin must leave if nobody ordered it | `a_pin_that_nobody_ordered_leaves_as_much_room_as_it_takes` | Yes |
| The leader's wait for its tree | `a_leader_whose_tree_hangs_on_a_page_hands_over` | Yes |
| A mount over `data/` | `nothing_is_saved_once_a_disk_is_mounted_over_the_folder` | Not tried |
| The exit 60 s after SIGTERM | `a_node_that_is_stuck_exits_a_minute_after_it_is_told_to_stop` | Not tried |

Expiry by `history_days` had a test already: `its_first_day_outlasts_a_leap_follows_the_setting_and_expires_in_time`.

## Found

- [Empty disks vouched for one from before the first batch](bugs/empty-disks-vouch-for-one-from-before-the-first-batch.md). An old rule caught it, in a seed beyond those of `scripts/test`.
- In `--members` seed 620, `ledger remove` was refused for ever, for a pin that nobody could write. [A lost slice kept the others from being copied](bugs/lost-slice-keeps-a-pins-others-uncopied.md).
- In seed 2122, [damage to both notes of its retention kept a relay down](bugs/two-damaged-notes-stop-a-node.md).
- [A leader refused old ids whose sector no rewrite mended](bugs/leader-refuses-ids-in-a-bad-sector.md).
- `AnswerBeforeCatchingUp` failed one `torture` run. [The rule was wrong](bugs/checker-demands-more-than-a-source-has.md).

## Still untested

- The leader's wait for an old header. An unreadable sector does not reach it, and the tests' hung disk stops the log too, which hands over by itself.
- No bug is planted for `--ranges`, or for the new rules. Falsified records show that the checker's new rules object. Nothing shows it for the simulator's own two, on `restore` and on cosigning a second header.
- TLS in the simulator, the user's page in Safari, and fuzzing for longer than a minute.

## Runs

The 600 seeds of `scripts/test` pass on top of `c479b1ae`. They took about 10 minutes on six jobs of an overloaded machine.
The `torture` test passed 7 times of 7, and the outside check's 3 of 3. Of 19 more `torture` runs, 18 passed, and the other is above.

With the narrower dismissal and the two mended rules, the 600 seeds pass on top of `15ea5a96`, and so do `torture` (2 of 2) and the outside check (1 of 1).
