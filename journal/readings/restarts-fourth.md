# A fourth reading of restarts and restore

It held [the third reading's](restarts-third.md) fixes, and `restore`'s new refusal of an old trust file, against "When most disks are old"
and the runbook's Restore. It was short, read only those changes and the code around them, and found no wrong answer and no loss.

## One message

`restore` awaits a revoked auditor whose cosignatures can still count, and said only to start what is down. Such an auditor is shut out, so
that cannot help. The refusal and the runbook now say to name it with `--absent`. The rule is unchanged.

## Suspicions that did not hold

These were settled by reading.

| Suspicion | Why not |
|---|---|
| A plain `submit` is ended by the restore that its own first call notes. | The restore is noted first, and only an earlier start is ended. |
| A restore slips between the watcher's reading of the key and the check of it. | The watcher reads first, so it refuses the new key, and the check sees it too. |
| `require_none_hidden` lets a restore go on. | It only chooses between two refusals. |
| The check of the trust file stops a restore that was cut short. | A restore does not change that file. |
| The changed tests are laxer. | The emptied-auditor test now also sees each node wait, and `dismiss` succeed. The helpers keep their steps, and the probe's `bind` still fails on a port that has a listener. |

## Left

`restore` does not say which of the silent auditors is revoked.
