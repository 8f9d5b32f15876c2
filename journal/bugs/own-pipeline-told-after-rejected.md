# A hand-written pipeline is told that a saved batch was rejected (open)

**Found by** a model that read the journal and the rules for [what earlier fixes had left](five-narrow-false-rejections.md).

**How it shows** `outcome` ends a submit, and another saves the same rows. The first is then told `saved`, as a repeat, and the batch behind it `after_rejected`. That batch is truly not saved, and a new submit of it works.

**Cause** The rules hold the earlier submit's ticket against its id's fence, and do not know what that submit was told.

**Considered, and not built** Another rule would make old logs replay differently, or halt a node beside those of the last release. The leader could log a passing ticket, but the earlier submit is undecided then, so it would have to wait for it. Even that misses an attempt that was stopped, whose answer was lost, and whose retry was a repeat. Only the client knows which answer it got, so the manual now tells it what to do.

**Script** `testing/known/limits/own-pipeline-is-told-a-saved-batch-was-rejected.py`.
