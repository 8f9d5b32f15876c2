# `restore` read each witness's header in turn

**Found by** the simulator, at `5d71df03`, with `replay 41 --ranges`.

**How it showed** With requests of up to 100 ms, a restore of 20 batches outlasted the simulated operator's 30 s. The ledger stays down for that long.

**Cause** A trace of its requests had two stretches of 7 s. In each round, `restore` looked up its own header for each one that a witness had shown, one after another, at several requests each.

**Fix** It reads them side by side, and judges them in the same order. No limit of the simulator has changed.

**Test** That seed, which is among those that CI runs.
