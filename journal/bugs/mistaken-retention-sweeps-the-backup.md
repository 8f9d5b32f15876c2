# A mistaken retention swept the backup too

`retention --keep 7days`, typed for `7years`, raised the floor within seconds. A backup copied that edition and swept itself by it, so no copy of the history was left.

**Cause.** A backup had no retention of its own, and `restore` took a store that lacked only what it had let go for whole.

**Fix.** `retention` refuses a period that would drop batches at once, unless `--drop-older` is given or the ledger has run for under an hour.
A backup that meets a shorter retention notes its last edition under the longer one, and removes nothing until `backup --drop-older`. `restore` takes back every batch that such a backup saw.

| Not chosen | Why |
|---|---|
| The backup refuses to follow | Batches made during the mistake would expire with no copy. |
| The backup writes editions of its own | Blocks are named from the floor, so it would have to merge its own, and could no longer tell a store that was put back. |
| A shorter retention waits a week | A disk that is filling cannot wait, and nobody looks again in that week. |

**What the first fix missed.** An `unpin` of a batch past the retention still swept the backups. They now note each such batch and keep it until `backup --drop-older`, and `restore` pins it again, with no end. A pin that runs out leaves no note.
And a restore into an empty store took only what the newest edition keeps, without a word: 340 to 440, of a backup that had all from 0. It now takes back the rest too.

**Tests.** `crates/archive/tests/history/sparing.rs`, and `a_mistaken_retention_loses_nothing_that_a_backup_has` and the test after it in `crates/rootbook/tests/commands/holds.rs`.
