# A Python or TypeScript auditor that replaces another and starts late skips its first batches, which never get a receipt

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** Plain use. It shows with default settings too, after 1,200 batches.

**How it shows** A Python or TypeScript successor that starts late skips its first batches, and those never get a receipt.

**Cause** With no saved header both take the ledger's piece, whatever `from-batch-N` says: clients/python/src/rootbook/joining.py (`else range(0)`) and
clients/typescript/src/auditor/join.ts (`if (!saved) return offered`).

**Fix** Both ask the store for pieces at [the batch that they owe](emptied-successor-skips-kept-batches.md), as the Rust one does.

**Test** The tests of a late successor in `clients/python/tests/test_follower_*.py` and `clients/typescript/tests/service-*.test.ts`.

**Cost** A late successor cannot join while the store is away.
