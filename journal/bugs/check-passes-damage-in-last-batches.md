# `check` passed damage in `last-batches`, and in other new files

**Found by** a model that tested recovery.

**How it showed** With a bit flipped in `data/last-batches/N`, `promised`, `papers/` or `oldest-table`, `check` said "No damage".

**Cause** It had a list of its own, which each new kind of file was left off.

**Fix** Those files, `contradiction`, `newest-fence`, the files for links and the control records are read with their nodes' own readers. Every name at the top of `data/` must be read, be a mere mark or be listed as disposable. `check` names any other as not checked.

**Left** A control record is only decoded, and not held against its signers. `unjudged` and `segments-owed` are named as not checked. The test uses neither workers, links nor a halted node.

**Test** `a_flipped_bit_is_found_in_every_file_that_is_not_disposable` in `crates/rootbook/tests/operations/checking.rs`.

**Cost** `check` hashes `last-batches`, usually at most 320 MiB.
