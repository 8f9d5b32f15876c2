# `signing-key retire --stolen` withdraws keys that were retired routinely

**Status:** open

**Found by** a model that fixed other faults of trust files. It was first listed as a limit.

**How it shows** The first key is retired routinely, and the second as stolen. A statement from the first key's time then fails under the trust file of its time, as the command has rewritten it.

**Cause** The command cannot name a key, so it takes every earlier one as stolen.

**Test** `testing/known/operator/stolen-retire-voids-a-routinely-retired-key.py`, expected to fail.
