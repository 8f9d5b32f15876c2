# `can-stop` counted a relay whose disk was full

**Found by** a model that tested the operator's tools.

**How it showed** With the ledger idle, `can-stop` let the other relay go. The full one stalled once its memory was used up, and new batches got no receipt.

**Cause** A relay learnt that its disk was full only when a write failed.

**Fix** `can-stop` asks each feed server whether it has 512 MiB and some inodes free.

**Test** `crates/rootbook/tests/commands/full_relay.rs`.
