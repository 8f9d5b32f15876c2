# What the checks excused

Over several rounds, the checker and the simulator came to excuse things, often just after a run had failed. Each excuse was
read again against [the guarantees](../docs/guarantees.md). It went if a fix had made it needless, or if it could hide a broken promise.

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

## Kept

| Excuse | Why |
|---|---|
| A second header that nobody in reach held, after a loss of most disks | The guarantees say so. Nothing that the ledger can reach knows of the first. |
| A ledger that saves nothing after such a loss | It may wait or halt. That is about two such runs in three, whose recovery is not judged. A wrong wait would hide there. |
| A second cosignature by an auditor whose disk was damaged or failing at any time in the run | The simulator does not track what a fault destroyed. One passing disk error is enough, which is wider than needed. |
| `AnswerBeforeCatchingUp` in the simulator | It is judged only on real processes. |
| `retry` for a garbled chunk | Rows are logged before they are checked. It decides nothing, and `WrongRoot` would show a trace. |
| A logged reason from `outcome` after `disk_full` | An earlier attempt was rejected, and its answer lost. That reason is still held against the rows. |
| `fenced` after a call that was given up | That call may arrive at any time. |
| Any submit of the id that could have applied, and gives the root | The promise is one whole submit. If another was called saved, that is `SavedWithOtherRows`. |
| Refusals by a server that has fallen out of the window, or whose disk was ever damaged | It may start again from a snapshot, or repair at any later time. The guarantees allow 503 then. |
| Refusals and `stale` with `--ranges` | A server needs the holders of other ranges. See below. |
| Refusals and `disk_full` in the check from outside, and a relay's word in a run by hand | That recorder sees neither faults nor disks. |
| No bound on a gap in proofs while every server is struck | None is promised. |
| 29 vectors that TypeScript skips | They are those in `conformance/v1/optional/`. Its own tests demand an answer to every other. |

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
