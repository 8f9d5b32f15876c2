# Damage to a part's first four bytes was not noticed

They name its format. No reader asks for them and no checksum covers them, so no proof was wrong, but the scrub and `check` called a damaged object sound.

**Fix.** Verifying reads them, at one more request for each part, and so does packing. A copy gets the right ones. Proofs still skip them.

**Test.** `the_preamble_of_a_part_is_mended_though_no_proof_reads_it` in `crates/archive/tests/history/scrubbing.rs`.
