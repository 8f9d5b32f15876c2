# A receipt on a thief's chain outlives a plain `retire`

**Found by** a model that read the followers. Another then showed it with real processes.

**How it showed** A thief handed over to a key of their own, and an auditor cosigned that chain. After `signing-key retire` without `--stolen`, a receipt for batch 6 of it still verified. With `--stolen` it failed, but not in 0.3.0's verifier.

**Cause** Section 6 of the spec lets cosigners confirm a retired key's handover, unless the key is marked as stolen.

**Failed attempts** We took that rule out of the Python verifier. Two released vectors of 352 then failed: "a certificate by a retired key" and "its handover to the signer of a cosigned header".
The first one's trust file has a retired key and a key in use, and its receipt has the retired key's handover, at its last batch, to a third key whose header is cosigned. That is just what the thief shows, so no verifier can pass the vector and refuse the thief under such a file.
We concluded that only a new field could help, and overlooked leaving the key out.

**Fix** The published file [no longer lists a retired signing key](../trust-files.md), and older receipts have a file of their own.

**Test** `crates/rootbook/tests/operations/two_histories.rs`, with today's verifier and 0.3.0's, and "a retired key passes no receipt" in `clients/typescript/tests/page-trust.test.ts`.
