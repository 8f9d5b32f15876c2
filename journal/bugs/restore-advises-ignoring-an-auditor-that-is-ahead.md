# `restore` advised naming an auditor absent that was ahead

**Status:** fixed. It came with [another fix](refilled-proof-server-lets-a-restore-fork.md), and was never released.

**Found by** a model that tested that fix, by reading.

**How it showed** The cluster's folder, with its folder anchor, went back to before a change of the signing key. Only an auditor of 0.3.0 still had batch 4. `restore` asked for `--absent auditor-1`, as it does for any auditor of an earlier release, and with that it restored to batch 1.

**Cause** An absent member's later header counts only under a key that the folder knows. The new question came before anybody looked at that header.

**Fix** `restore` does not ask about an auditor that shows a later header under another key. Its word then counts, and `restore` refuses with "knows of batch 4".

**Left** An operator who names it absent unasked still overrules it. Once named, its header for a batch that the store has is not compared either.

**Test** `an_earlier_releases_auditor_that_is_ahead_under_a_lost_key_stops_a_restore`, which failed without the fix.

**Cost** None.
