# `pin` fails on a store that takes 0.4 s for a request

**Status:** open

**Found by** a model that tested the fixes to the anchor and the store.

**How it shows** Batches are saved, but `pin` exits 1 with "no answer in time". It passes at 0.3 s. `7a53e275` passed at 0.4 s, and failed at 0.6.

**Cause** Saving the pin on most ledger nodes, and checking that the anchor is open, add round trips in a row. They take more than the command's patience gained, from 5 s to 8.

**Test** `testing/known/services/pin-fails-on-a-slightly-slow-store.py`, expected to fail.
