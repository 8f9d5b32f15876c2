# The page did not say that a file holds the proof key

**Found by** a model that opened the exchange's statement of every asset on the page, as a customer would before passing it on.

**Cause:** The page warned only of files that it saved itself. It also said that the account may hold other assets, of a statement that covers them all.

**Fix:** It says both as `verify` does, for receipts too.

**Test:** `clients/typescript/tests/page-past.test.ts`.
