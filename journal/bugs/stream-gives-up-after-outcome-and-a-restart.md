# `stream` gives up after an `outcome` and a restart of the ledger

**Status:** open, and no fix was tried.

**Found by** a model that recorded [the run of 3254f68d](../runs/faults.md#the-run-of-3254f68d).

**How it showed** `outcome` called an id rejected. Half a second later `stream` was given that batch, as every node lost power. After the restart `stream` exited 2, with the outcome unknown. The batch was saved when it was sent again. `dcf91ee` stops there too, with `rejected`.

**Cause** A restarted leader cannot tell whether the `outcome` came before the submit began, so the client takes no ticket. `stream` ends on any unknown outcome.

**Test** `testing/known/known-followers/stream-gives-up-after-outcome-and-a-restart.py`, expected to fail.
