# A third reading of the changed checks

A model that wrote none of them read what [the second reading](changed-checks-again.md) changed or left, and every change to an existing test from `d7ad7cf6` to `44862bb8`.
Unless a line gives a run, its verdict comes from reading. The simulator was not run. Nothing that was put back showed a fault of the product.

## Weaker, and put back

| Change | What was lost | Now |
|---|---|---|
| `f2d0ccfd`, the clients' late auditors | One deadline for 110 batches became one for each. | One deadline again, and still every batch. The data folder is in memory, so no busy disk is timed. |
| `c315719f`, a pin and a dead node | Nothing restarted both survivors in turn any more. | A test does, and demands the pin. That expiry goes on meanwhile is rightly no longer demanded, and the manual gives that cost. |
| `5e50d355`, sparing a key | Old receipts were verified only with the certifying key spared too. | Also with the signing key alone. |

## Weaker, and left

| Change | What was lost |
|---|---|
| `68c8e603`, the simulated operator | It names as absent whatever `restore` calls refilled, unchecked, so a restore need not keep what only those cosigned. Saved and anchored batches are still owed. The observer does not know who has been level, and could not tell a false refusal. |
| `55590e7e`, `splitting` runs alone | Its limits stand, but it no longer meets other tests' load. |
| `474d68ab`, a harmed anchor | It excuses `stale` until it is replaced. That is right, but wider. |
| `474d68ab`, `2-discard-keeps-hashes` | The store's tests catch it. Nobody knows why the simulator does not. |

## As strict, or stricter

| Change | Why |
|---|---|
| The rest of `474d68ab` | Each excuse is narrower than before. A pin that was let go may be back only after a loss of the store, where no pin was owed before. |
| `f2fb5b7e` | It tries the first trust file only under a wrong roster and on that one refusal, and the backup must then pass. |
| `1ab5f742` | There are two kinds of store, and each has its scenario. The scenarios that no longer catch a bug still run. |
| `7cf2ad0e` | Set-up. But the refusal does count from the store's last batch, so it names too few batches while the store lags. |
| `5e4f5611`, `be0865a3` | Founders owe batch 0, even if no requirement names them. The test of `needs` went with that function. |
| `f990df8b` | The two old tests ask as a proof server does. A new one demands 503 for an auditor. |
| `d241efe6`, `19219b95`, `20d1d646` | The proof server loses its tree, or the relay is named absent. Each refusal that is demanded is the same. |
| `e3c32591` | The refusal stands for a damaged disk, and a new test demands that a sound one fills the gap. |
| `826767ca` | The moved test has the same damage, and now checks the whole history. |
| `735b171d` | It demands the old answer with `--unstored`, and a refusal without. |
| `known_later.rs`, `readings.rs`, `4b9dfdc8`, `44862bb8` | New wording, more cases and set-up. |

## Copies of the fault scripts

Earlier scripts met new refusals, so copies of them were given other set-ups.

| Change | Keeps the trigger? |
|---|---|
| Thirteen add `--drop-older`. | Yes. It skips only the question, and makes the same change of retention. |
| Two save two batches before `retire`, and one fewer after. | Yes. Both still show their fault on `19374bec`. |
| The thief runs `dismiss anchor` on its copy. | Yes, by reading. It must still lead the relay to batch 30. `19374bec` passes both forms, and the script cannot run on `2124f31e`. |
| A wrapper runs `dismiss anchor` when `status` speaks of copies. | Yes. It only lets the start go on that each script needs. So these say nothing of that new defence. |
| `unit.py` makes a mount's parent folder. | Yes. It shows the service no more files. |
| `crowded-fence-refuses-every-put` is unchanged. | It cannot tell, since `after=any` may now skip no id. With `after=` on its two jumps it shows the fault on `dcf91ee`, and is right on `de106f23`. |
| The script of a late successor and a lost object sets `auditors_may_skip` (`4c64cd48`). | It keeps the loss, but tests the new way on, and not the old demand. With default settings that successor still waits. |
