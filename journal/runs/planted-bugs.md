# Every planted bug, after the round of fixes

A model that wrote none of the checks ran these. Of 51 bugs, 50 were seen to be caught, and one only [later](#caught-only-later). Six of the 50 needed a new or changed catcher.

## How

One build for each bug took over 100 s on the busy machine. So most were put into one build, each behind a switch in the environment, by rewriting its patch.
That shows what catches the bug, but not that the patch itself compiles. The simulator was built at optimisation level 1, and the product's own crates for `torture` mostly at 0.
A scenario or search was stopped at its first catch.

## Caught

| At | By | Bugs |
|---|---|---|
| `95abf1c8`, with the patches themselves | Their tests or scenario | `2-accept-mismatch`, `4-answer-any-roster`, `cache-not-held-to-the-table`, `1-unheard-auditors` |
| `e316d4c0` | Each scenario that they name, at seed 0 | `1-damaged-seen`, `1-no-fence`, `1-other-workers-keep-their-shares`, `1-unheard-auditors`, `4-silence-is-fresh`, `cache-blocks-unchecked`, and every `6-` and `7-` that is not named below |
| `20d1d646`, with the patch itself | Its scenario, at seed 0 | `6-many-seals-wait` |
| `e316d4c0` | Their searches, at this seed | `1-held-sum-forgotten` 1, `1-no-fence` 1, `1-other-workers-keep-their-shares` 10, `5-checkpoint-forgets-members` 0, `6-release-unanchored` 1, `7-silent-store-is-gone` 1, `1-abandoned-is-closed` 14, `5-worker-behind-is-level` 22 |
| `e316d4c0` | `torture`, at this seed | `1-skip-sync` 2, `2-wrong-root` 1, `3-prune-early` 1, `4-one-node-is-enough` 1, `4-silence-is-fresh` 1, `5-answer-at-once` 2, `5-skip-recovery` 1 |
| `1ab5f742`, with the patch itself | Its tests | `1-store-unheard` |

`6-old-seals-pass` and `7-backup-hides-a-loss` are new. They stand for the two faults that the simulator once excused. `1-store-unheard` is new too.
No `torture` ran with every switch off, but two runs whose bug was missed had no violation.

## Caught after a change

| Bug | What was wrong | Now caught by |
|---|---|---|
| `6-emptied-anchor-believed` | Both scenarios missed it at all 8 seeds. They wait 4 s after the harm, and the ledger notices it by a read. | A new scenario with no wait, at `0f408eff` |
| `7-outbox-drops-offered` | Missed at all 8 seeds. Feed servers now offer the last 100 batches' cosignatures again. | Its scenario with 200 batches, at `0f408eff` |
| `7-silent-store-skips-auditor` | Missed at all 8 seeds. Our auditor now asks the store before it skips. | Its scenario, which now asks the feed servers itself, at `0f408eff` |
| `1-unknown-key`, `1-halted-is-none` | They had only searches of thousands of seeds. | A new scenario each, at `0f408eff` |
| `2-discard-keeps-hashes` | **All 100 seeds passed, and the sign still matched**, in the list of named points. The script now reads only failures. Why the simulator misses it is not known. | The store's tests, with the patch itself at `1ab5f742` |

`7-restore-leaves-gap` no longer compiled, which `--check` cannot see. It was mended, and then caught.
`1-restore-any-seal` failed seed 397 as a header that was signed unanchored, which its sign now takes. That seed passes without the bug. No earlier seed applied a rejected batch.

## Caught only later

`torture` missed `3-short-window` at seeds 1 to 4, and its fifth was not run. Probably the store now proves the batch that the window has dropped.
The replica's test of the last hundred roots had set its own window, and now takes the default. With the patch itself at `de106f23`, it fails with 22 as its oldest batch, not 21.
No run of the whole product is known to catch this bug.

## Not run

The searches with `--only disaster` that `1-damaged-seen`, `1-halted-is-none`, `1-unheard-auditors` and `1-unknown-key` also name.

## With no bug

At `0f408eff`, with [the narrower excuses](../readings/changed-checks-again.md), CI's 624 seeds had 9 failures, and none came from a narrowed excuse.

- In eight, a ledger's cold start and an empty auditor waited for each other. That was a regression of `52893fee`, for which `e06231bd` is the fix.
- In seed 22 with `--workers`, a proof server rightly said `stale` under a harmed anchor, after the record had called that fault over.

At `20d1d646` those nine passed, and only seed 50 with `--workers` failed. Its roster was put back to before a key was retired, so `backup --verify` asked for an earlier trust file.
The operator now gives one in that case, and the backup must then pass.

Seed 911188 passed. Its course has changed with the code, so that shows nothing about the operator's time limit, which is as it was.
