# `signing-key retire --stolen` withdraws a certifying key that never leaked

**Status:** fixed

**Found by** a model that tested [the fix that spares earlier signing keys](stolen-signing-key-takes-sound-ones-with-it.md).

**How it shows** Only the second signing key leaks, and `--not-stolen` names the first. The exchange's statement from the first key's time then fails under the trust file of its time.

**Cause** That statement is signed by the certifying key, which every `--stolen` withdrew, and `--not-stolen` could not name.

**Fix** `--not-stolen` takes a certifying key too. `issuer/` still gets a new key, since only a change of the published keys shows verifiers that their earlier files are outdated.

**Why it must be named** The same command answers a theft of `issuer/`, and no program can tell which was taken.

**Test** `evidence_under_a_routinely_retired_key_outlasts_the_theft_of_a_later_one` in `crates/rootbook/tests/commands/lasting_evidence.rs`.

**Cost** None.
