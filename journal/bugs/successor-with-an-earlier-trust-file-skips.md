# An auditor's successor that starts late, and gets its new `trust.json` only then, skips its first batches for good

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** A slip. Its folder still has the earlier trust.json at its first start, as when an auditor replaces itself, and the new one is copied in
3 s later, which auditor.md allows ("copy them in while the node runs"). Nothing warns.

**How it shows** A late Rust successor that gets its new trust.json only after it has started skips its first batches, and those never get a receipt.

**Cause** Crates/follower/src/auditor/backlog.rs reads `first_batch()` once, and a file that does not list the key gives genesis, so nothing is owed.
Once anything is accepted it never goes back, even after a restart.

**Fix** In all three languages, an empty auditor waits while its trust file lists other auditors and not its key, and says so.

**Test** The tests of successors in `crates/follower/tests/auditor/skipping.rs` get their file late. So does the one in `clients/typescript/tests/service-*.test.ts`.

**Cost** An auditor that is given a trust file of other auditors alone no longer joins.
