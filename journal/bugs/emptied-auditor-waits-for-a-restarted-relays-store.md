# An emptied auditor waits for the store behind a restarted relay

**Status:** open

**Found by** a model that tested the fixes to auditors and evidence.

**How it shows** The store is away, the only relay restarts, and a needed, level auditor loses its disk. Receipts stop until the store is back, though the ledger's pieces would skip nothing. `7a53e275` went on.

**Cause** It asks where it left off, and `/v1/uncosigned` gives 503 until the relay has read the store.

**Why it stays** It is the cost of [not skipping](emptied-auditor-leaves-batches-without-receipts.md).

**Test** `testing/known/submitters/emptied-auditor-waits-for-a-restarted-relays-store.py`, expected to fail.
