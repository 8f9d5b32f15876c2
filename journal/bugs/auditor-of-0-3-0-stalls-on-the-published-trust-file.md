# An auditor of 0.3.0 stalls on the published trust file once a signing key is retired

**Status:** open

**Trigger** A slip. The manual and `retire` both say to give it its own file.

**How it shows** After a restart it stays `joining`: "the header of batch 0 is not signed by a trusted ledger key". It goes on once it has its own file.

**Cause** It checks the header of each piece that it starts from by `trust.json` alone. Today's auditors take retired keys from the roster.

**Why it stays** No server can make it believe a key that its file lacks. Listing the key in the published file, in any of [the ways that were tried](../trust-files.md), passes a thief's receipts or fails honest ones. A stall is the lesser fault.

**Test** `testing/known/admitted/auditor-of-0-3-0-stalls-on-the-published-trust-file.py`, expected to fail.
