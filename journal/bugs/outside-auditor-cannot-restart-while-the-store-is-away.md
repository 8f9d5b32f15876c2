# A Python or TypeScript auditor cannot restart while the store is away

**Status:** open

**Found by** a model that tested the clients and connectors.

**How it shows** The store is away, and the auditor is down until one of the ledger's pieces has passed its last batch. 100 batches were enough once in Python, and 150 in one of three TypeScript runs. It stays `joining`, and where it is needed the newest batch has no receipt until the store is back. The Rust auditor catches up.

**Cause** These auditors keep no tree on disk, so they need a stored piece near their last batch, and retry its 503.

**Why it stays** `19374bec` went on from the ledger's piece, and skipped kept batches for good. Without a tree on disk that is the only other choice, and safety wins.

**Test** `testing/known/submitters/outside-auditor-cannot-restart-while-the-store-is-away.py`, expected to fail.
