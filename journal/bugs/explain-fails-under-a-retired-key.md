# `explain` could not judge evidence under a retired key by what is published

**Status:** fixed

**Found by** a model that read the code.

**How it showed** It said to give `--handovers`, which cannot help, and took no folder.

**Cause** The published `trust.json` lacks retired keys, and only a member's roster added them.

**Fix** `--trust` takes the published folder, as other commands do, and the refusal says so.

**Test** `evidence_under_a_retired_key_is_judged_by_the_published_folder` in `crates/rootbook/tests/commands/disputes.rs`.

**Cost** None.
