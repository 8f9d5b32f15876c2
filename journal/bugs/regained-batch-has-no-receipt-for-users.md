# A batch that a restore brought back had no receipt for users

**Status:** fixed

**Found by** a model that checked the promises from outside. Simulator seeds 9203105 and 9204371 are this, and had been listed as a possible loss.

**How it showed** A backup was taken before the cosignatures of its last batches were stored. Those batches expired, and `restore` brought them back. A proof server then answered 503 for them, though their auditor ran.

**Cause** The sweep took their packs, but every later coverage still listed them. So feed servers saw no gap, and asked no auditor.

**Fix** Before it takes batches back, a restore writes a coverage that knows nothing below the store's floor. The leader surveys those packs again, as it does for a store with no coverage. A feed server that sees the policy keep more than before refreshes at once, and not in ten minutes.

**Set aside** Leaving expired batches out of each new coverage. The last one may be ten minutes older than the sweep, so the race would stay.

**The first fix was half of it.** If every auditor that signed such a batch had since lost its disk, the answer stayed 503 for good, as seed 11 of `--history` then showed. The old coverages made the
retention's own work look like a loss, and a server gives no proof while cosignatures may be lost. So a restore now also puts a coverage ahead of those, which ends the search for early cosigners.
Users get the proof, with whatever cosignatures there are. If those are too few, it does not verify as cosigned: nothing can bring back what the retention deleted and no backup had.

**Test** `batches_that_come_back_are_not_taken_for_cosigned` in `crates/archive/tests/history/regaining.rs`.
