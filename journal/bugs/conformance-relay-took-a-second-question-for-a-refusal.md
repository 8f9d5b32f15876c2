# The conformance relay took a second question for a refusal

**Found by** CI, after every empty auditor came to owe its batches from the first.

**How it showed** `rootbook conform` failed Rust's auditor on the two valid cases of joining from pieces, with "it asked for the same again".

**Cause** The auditor got a piece of batch 1, and then asked with `near=0` for an earlier one, as the specification allows. The made-up relay counted requests by slice alone.

**Fix** It counts by slice and `near`. An auditor that refuses a piece still asks for the same one again.

**Test** `every_back_end_and_tuning_passes_the_vectors_and_random_chains`, in `crates/rootbook/tests/commands/conform.rs`.
