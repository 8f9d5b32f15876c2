# A restarted Python or TypeScript auditor kept no evidence of a longer fork

**Found by** the control of a tester's script for a shorter fork.

**How it showed** The auditor had cosigned batch 30. The ledger went back to batch 5, and signed up to 35. The restarted TypeScript auditor stayed `joining`, in 11 runs of 11. It cosigned nothing, but did not halt. Python's has the same fault, and escaped it by a race.

**Cause** Its first report halts the ledger, which then gives no pieces. Before it had pieces, it compared only the relay's head, which was past its own headers.

**Fix** When a piece cannot be had, it compares the relay's header of its own last batch. Comparing at every join was tried first. That works too, but costs a request, and hides the check of the links from its tests.

**Tests** `clients/typescript/tests/service-halting.test.ts`: "after a restart a longer fork halts it, though its pieces are out of reach", and its twin in `clients/python/tests/test_follower_halting.py`.
