# In the fault run at full size, 9% of proofs failed

**Status:** open

**Found by** a model, in [the run on 50 machines](../runs/full-size.md).

**How it shows** During the faults, 9% of proofs failed, many while a server was up. None was wrong.

**Cause** Only partly found. The generator queued for a silent server, and [three more causes](../runs/mixed-faults.md#why-proofs-fail-while-a-server-is-up) may be part of it.

**Test** None on one machine. That run has not been repeated.
