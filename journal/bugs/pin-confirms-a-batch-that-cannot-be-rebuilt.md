# `pin` confirmed a batch that could not be rebuilt, and `pins` said that it could

**Found by** a model that tested the suspicions left by the last release.

**How it showed** A part of the only snapshot was lost. `pin --batch 4` exited 0, and `pins` said "Every batch from 0 to 140 can be rebuilt", with nothing `missing`.

**Cause** Both went by the policy, which knows nothing of damage.

**Fix** `pin` places the hold and then rebuilds the batch, with the reader of `rebuild`. If that fails, it exits 1 and the hold stands. `pins` looks for every object under each pin, with its asset list, which a first fix forgot, and for the snapshot under each stretch. It says that the other batches are kept, which is all that it knows: only `check --store` reads them.

**Not chosen** Having `pin` only look for the objects. A flipped bit would pass, and a scrub of a large store takes a year to find it.

**Test** `a_batch_that_cannot_be_rebuilt_is_not_confirmed_by_pin_or_pins` in `crates/rootbook/tests/commands/holds.rs`.

**Cost** `pin` takes as long as `rebuild` does. `pins` reads a manifest and a listing for each layer under a pin. Neither was timed at full size.
