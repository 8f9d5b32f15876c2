//! Finding headers in a store, and the keys that signed them.

use anyhow::{Context, Result};
use rootbook_archive::Kept;
use rootbook_protocol::{BatchNumber, Header, Keyring, SignedHeader};

/// Its signature is not checked.
pub async fn header(kept: &Kept, batch: BatchNumber) -> Result<SignedHeader> {
    if kept.policy.run_of(batch).is_some() {
        return Ok(kept.claimed_published(batch).await?.signed);
    }
    let found = kept.claimed_headers(batch).await?.into_iter().find(|it| it.header.batch == batch);
    found.with_context(|| format!("the store lacks the header of batch {batch}"))
}

/// The first header that `holds`, given that `last` does, and all between them.
pub async fn first_where(
    kept: &Kept,
    mut last: SignedHeader,
    holds: impl Fn(&Header) -> bool,
) -> Result<SignedHeader> {
    let mut first = BatchNumber::GENESIS;
    while first < last.header.batch {
        let middle = header(kept, first + (last.header.batch - first) / 2).await?;
        if holds(&middle.header) {
            last = middle;
        } else {
            first = middle.header.batch + 1;
        }
    }
    Ok(last)
}

/// Follows the changes of key from `known` to `newest`, and fails unless the ledger signed that.
pub async fn keys_up_to(kept: &Kept, known: Keyring, newest: &SignedHeader) -> Result<Keyring> {
    let mut handovers = Vec::new();
    let mut oldest = *newest;
    while !known.knows(oldest.header.key_id) {
        let key = oldest.header.key_id;
        let first = first_where(kept, oldest, |header| header.key_id == key).await?.header.batch;
        if first == BatchNumber::GENESIS {
            break;
        }
        oldest = header(kept, first - 1).await?;
        handovers.insert(0, oldest);
    }
    let keyring = known.after(&handovers)?;
    keyring.check(newest)?;
    Ok(keyring)
}
