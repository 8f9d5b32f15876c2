# A flipped bit made the Python and TypeScript auditors cosign what they never replayed

**Found by** a model that tested the connectors.

**How it showed:** With one bit of the stored `since` cleared, both cosigned batches from before they joined.

**Cause:** Stretches were stored with no checksum.

**Fix:** The header file has a mark and a SHA-256, and a damaged one is refused. The first version is still read, and is replaced at the next save.

**Test:** `clients/python/tests/test_store.py`, `test_a_flipped_bit_or_a_cut_anywhere_is_refused`; `clients/typescript/tests/service-*.test.ts`, "the header file is refused if it is damaged anywhere…".

**Cost:** Earlier releases cannot read the new file. Damage that a file of the first version already has cannot be seen.
