# `prove --all --url` fails for past batches of a busy ledger with 400 assets

**Status:** fixed

**Found by** a model that tested statements and totals.

**Trigger** Plain use: well over 256 assets, which 200 with their `.DEBT` twins are, and a ledger with over 256 cells. Here that takes 400,000 entries and 9,000 changes a batch.

**How it shows** At an unpinned batch that has left the latest 100, by `--batch` or `--at`, it exits 1 with "ask about at most 256 tags at a time of a batch this old (HTTP 413)". No flag does that. One named asset is proved.

**Cause** `crates/rootbook/src/commands/prove.rs` asks for 1,000 tags at a time, and `crates/follower/src/prover/past/cells.rs` allows 256 cells. A small ledger has no more cells than slices, so it never meets that limit.

**Fix** On 413 for a named batch, `ProofClient::prove_all` asks for each half and joins the receipts. That also covers assets that are named, and a server with a lower limit.

**Test** `more_assets_are_proved_than_a_server_takes_at_once_of_an_old_batch` in `crates/rootbook/tests/commands/past_proofs.rs`.

**Cost** Up to three refused requests for 1,000 assets, by default.
