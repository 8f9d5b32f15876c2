# A reading of restarts and restore

Read on the day that [the rule for a cold start](../cold-start.md) was written: promises 1 and 5, the consensus page, the runbook's backup, restore and keys,
and the security page. They were held against the witness code, the roll call and log recovery, `backup`, `restore`, `seen`, `dismiss`, `genesis`,
`signing-key`, `split-keys`, `can-stop` and the real disk's check after a sync.

## Finds

Each has a test on real processes that failed first: the last in `operations/upgrade.rs`, and the rest in `operations/known_later.rs`.
None was in the pure rule. All were in what is gathered for it, or in what goes on beside it.

| What went wrong | Result | Why no test saw it | Fix |
|---|---|---|---|
| A node told its peers only what it had been shown since *they* started. It was shown batch 2 first, and could not judge it, since it reached no leader. | **A second header** | The shown node always judged the header itself, within the second that the others listen. | It tells all. What is older contradicts, and does not vouch. |
| The folders that `restore` writes had no mark of followers, and they stay in the cluster folder. Put back, they awaited nobody. | **A second header** | Every rollback test copied folders of a running ledger. | `restore` writes the marks. |
| `restore` dropped a later signed header because its holder was named `--absent`. A dismissed witness can still halt a cold start. | **Two batches lost**, with exit 0 | Absent members were always down. | A later header that the ledger signed counts, from anybody. |
| A restore begins a new log, whose terms start again. At the next restore, a folder from before the first passed for the later log, and hid a surviving one. | **A saved batch lost**, with exit 0 | Some follower always had a batch of the second log. | Without `--last-saved-id`, any log's unproven seals are a refusal. The backup's log excuses no damage. |
| A ledger that waited for witnesses still gave its newest seal to proof servers. | **A root three batches old called fresh** | Tests of old disks looked only at what is signed. | It answers once it is vouched for. |
| Only a leader judged the exchange's header, and only while the caller waited. | The ledger stayed `ready` on old disks | The client calls every node until one leads. One test failed once under load. | One task judges every header shown, and tries until it can. It replaces a task for each call. |
| `exchange/seen` as a link to a missing volume was no header. | Saved without showing it | | A refusal that names the file. |
| Upgraded nodes asked a node of 0.3.0 for testimony by a path that it lacks. | A wait for ever, after a power cut in mid-upgrade | The upgrade test restarts one node at a time. | They fall back on its path. |

The marks have a price: auditors that were named `--absent` must be dismissed too, if they are enough to make a receipt. Marking only what
`restore` had heard was set aside, since the folders would then know less than the rule that made them.

## Suspicions that did not hold, on reading

- That a restore during a change of certificates leaves the old ledger a second key. A member with a new key loses its second.
- That a halt drops the task that is writing `data/contradiction`. The write is handed to a worker first.
- That the monitor's or the backup's key can dismiss, or bear witness. Both may only GET.
- That a restarted auditor says "no header" before it has read its disk. It reports only after its logbook.
- That a restore which dies between two nodes loses what only a set-aside log held. The workbench has it until the end.

## Left

Five suspicions were read, and not run. [The second reading](restarts-again.md) settled them.
