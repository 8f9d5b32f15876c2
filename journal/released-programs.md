# Testing against the release

## The problem

Data of 0.3.0 must open, and its auditors and verifiers must work unchanged with every later ledger. Neither was tested.
The three fixtures came from commits that were never released, and the rolling upgrade restarted today's build unless a
variable named another, which nothing set.

## What was chosen

**One fixture, written by the release.** `fixtures/write` acts out one story that has all that the three had, and adds
batches that are in the logs but in no checkpoint, a link, a spool's `saved/` and `retention.toml`. Every assertion
was carried over. The six pieces of evidence were kept, since the release writes the very same bytes. The files went
from 2.1 MB to 0.9 MB.

**The release is built from the history.** A binary in the repository would be large, and tied to one processor.
Recorded traffic would not show what an old auditor does with a new answer. Without optimisation the build took 82 s on a busy
machine, or 6 minutes of processor time, and `scripts/test` starts it beside the linters. The tests call the script themselves, so
none is skipped when a variable is missing.

A running auditor ignores a roster or trust file that it cannot read. So the test restarts the old auditors after each
change of those, or a new field would pass unseen.

## What it found

Once, under load, a receipt lacked the cosignature of an auditor that had just been enrolled. The failure was not
reproduced, but the code shows a way. A hub takes up the roster and the trust file separately. In between, it let the auditor in and
answered its cosignatures with 400, which an auditor takes as final until it posts again 10 s later. It now answers 503
for the caller's own key.

## A wrong guess

The first fixture gave the proof server a board of 8 batches, like the relay's. It could then give no receipt for the oldest
root of its window, which one test asks for.
