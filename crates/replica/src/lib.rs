//! A copy of the ledger's tree, held to its signed headers.
