# `signing-key retire --stolen` withdraws keys that never leaked

**Status:** fixed

**Found by** a model, which listed it among the limits.

**How it shows** The first signing key is retired routinely and destroyed. Later the second leaks. After `retire --stolen`, no receipt or statement about the first key's batches verifies under the published folder, and `prove` makes none.

**Cause** The command had no way to be told which keys are sound.

**Fix** `--not-stolen KEY` spares a signing key that was retired earlier, or [a certifying key](stolen-signing-key-takes-the-certifying-key-with-it.md). It refuses any other, and lists those that it would take. A withdrawn key never comes back.

**Why the default stays** No program can tell which keys a thief has: a ledger node's disk, or its backup, holds every key that was not destroyed. The released manuals also say to repeat `retire` with `--stolen` for a key that was retired long ago. If that withdrew only the last key, the thief of an earlier one would keep it.

**Test** `evidence_under_a_routinely_retired_key_outlasts_the_theft_of_a_later_one` in `crates/rootbook/tests/commands/lasting_evidence.rs`.

**Cost** None.
