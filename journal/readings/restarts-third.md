# A third reading of restarts and restore

It held [the second reading's](restarts-again.md) fixes against `restore`, the rule and both clients' handling of a new key, and settled what that had left.

## Finds

The first two have tests that failed first, in `operations/across_restores.rs`.

| What went wrong | Result | Why no test saw it | Fix |
|---|---|---|---|
| An `Exchange` begins to watch its key at its first call. So one that had made none took up a restore's key, and sent a `submit_since` that `outcome` had ended. | **A rejected batch applied** | The command has a check of its own. | If the key is new at the first call, whatever began earlier is unknown. |
| A folder from before an earlier restore passed for the later log. `restore` asked for `--last-saved-id`, and then said that nothing at hand had that id. | A false refusal, with no way on named | The test stopped at the first refusal. | It names both logs, and what to move away. |
| The runbook checked rows that only a log held by sending them again, once the nodes ran. | The wrong header was published before the check | Nobody had followed it with wrong rows. | It compares the root before any node starts, and gives the way back. A test follows it. |
| "What remains assumed" had lost 0.3.0's three further conditions for a second header, and did not name `dismiss`. | A narrower promise than the code keeps | | They are back. `it_is_never_laxer_than_the_first_release` holds the rule to them. |

## Choices

**A new key at the first call.** Refusing it, as a running `Exchange` does, was set aside: one that sat unused through a change of certificates would never work.

**Two logs and a saved id.** Taking whichever log has the id was set aside. Within one ledger's life, the later log lacks it because it was voided, and the id was then saved with other rows.

**A lone log from before an earlier restore.** Nothing in `data/` says which restore it follows, so `restore` cannot tell. The exchange can, since it was told the root.

## Two tests that failed once under load

Both messages were lost, so these causes come from reading, and neither is proved. A child that one test is starting holds every descriptor of the test process until it runs its program.

- `init` waits 5 s for its file to have no writer, and no other limit in time was found in it. By hand, a child that held the closed `books.csv` for 7 s made it fail. Tests now write through `tee`.
- The search for free ports listened on each, so such a child could keep a node from its port. It now only binds.

`a_log_from_before_an_earlier_restore…` is open to both. Besides, it has only the 30 s of a submit and the waits of `restore` and `eventually`.

## Left

- `restore` could take the saved root beside the id, and refuse by itself.
- An `Exchange` that is opened after a restore cannot honour a `began` from before it. Its documentation says to open it first.
