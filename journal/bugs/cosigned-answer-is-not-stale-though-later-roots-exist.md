# A `cosigned=true` answer is not stale, though later roots exist

**Status:** fixed

**Found by** a model that tested the core against its promises.

**How it showed** Just after a batch was saved, the answer was under the one before, with `"stale": false`. After a wait for the auditors it said `"behind": 0`, while that server held ten more batches.

**Cause** Where the newest root had its cosignatures, the answer went by the ordinary rule, which allows two batches, and `behind` was a constant.

**Fix** Every proof leaves by `Admitted::finish`. This kind is fresh only if the round found no later seal, and the server holds no later batch once the wait is over.

**Cost** A busy ledger often makes a root during the wait, so more of these answers are stale. Taken as it is, that would have the page doubt many sound checks. So the JSON also says `was_newest`, and the page and the libraries do not warn of a batch that closed after they asked. Pages that were saved from 0.4.0 do. Starting again at the later root was argued against: it doubles the work, and never ends if auditors are slower than batches.

**Test** `crates/follower/src/prover/tests/cosigned.rs`: `it_is_stale_whenever_a_later_root_exists`.
