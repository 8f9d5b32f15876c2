# `backup` fails if the store has lost the policy's first edition, and kept later ones

**Status:** fixed

**Found by** a model that tested the store.

**How it shows** With edition 0 removed and edition 1 sound, a first `backup` exits 1 with "the store lacks forever/policy/000000/000/000".

**Cause** The copy needs edition 0 as well as the newest, and makes no stand-in for it.

**Fix** A copy needs only the newest edition, which has the whole policy.

**Test** `a_backup_does_without_the_first_edition` in `crates/archive/tests/history/regaining.rs`.
