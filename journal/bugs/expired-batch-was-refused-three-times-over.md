# An expired batch was refused three times over

**Found by** a model that tested the store through the commands.

**How it showed** `prove -c c --batch 1` said `URL: batch 1 is too old to prove: it is no longer kept: batch 1 is no longer kept: the history starts at batch 800`.

**Cause** A proof server's refusal was always put before the store's answer.

**Fix** A verdict on the batch stands alone, as it does with `--id`.

**Test** `crates/rootbook/tests/commands/holds.rs`, `a_pin_outlasts_the_retention_and_its_end_costs_no_other_batch`.
