# `signing-key retire --stolen` withdraws a certifying key that never leaked

**Status:** open

**Found by** a model that tested [the fix that spares earlier signing keys](stolen-signing-key-takes-sound-ones-with-it.md).

**How it shows** Only the second signing key leaks, and `--not-stolen` names the first. The exchange's statement from the first key's time then fails under the trust file of its time.

**Cause** That statement is signed by the certifying key, which every `--stolen` replaces and `--not-stolen` cannot name.

**Test** `testing/known/operator/stolen-signing-key-takes-the-certifying-key-with-it.py`, expected to fail.
