//! Finding headers in a store, and the keys that signed them.

use anyhow::{Context, Result};
use rootbook_protocol::{BatchNumber, Header, Keyring, PublicKey, SignedHeader, TrustError};
use rootbook_store::{HistoryError, Kept, Owner};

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

/// Tells a history's true headers. A published trust file lacks retired keys, but the newest header
/// vouches for each change of key before it.
pub struct Signers {
    keyring: Keyring,
    /// Each earlier key's last header, and that key, unless it signed only genesis.
    earlier: Vec<(Header, Option<PublicKey>)>,
}

impl Signers {
    /// Fails unless the ledger signed `newest`.
    pub async fn of(kept: &Kept, known: Keyring, newest: &SignedHeader) -> Result<Self> {
        let keyring = keys_up_to(kept, known, newest).await.map_err(|error| {
            match error.downcast_ref() {
                Some(TrustError::Unsigned { .. }) => error.context(
                    "the trust file lacks the key of its newest batch. If that key has been retired since, give the file of its time from `earlier-trust/`",
                ),
                _ => error,
            }
        })?;
        let mut signers = Self { keyring, earlier: Vec::new() };
        match signers.walk_back(kept, *newest).await {
            Err(error) if matches!(error.downcast_ref(), Some(HistoryError::Unknown(_))) => {
                Err(error)
            }
            // Whoever reads the headers will name the one that is lost.
            Ok(()) | Err(_) => Ok(signers),
        }
    }

    async fn walk_back(&mut self, kept: &Kept, mut last: SignedHeader) -> Result<()> {
        loop {
            let key_id = last.header.key_id;
            let first = first_where(kept, last, |header| header.key_id == key_id).await?;
            if first.header.batch == BatchNumber::GENESIS || !self.trusts(&first) {
                return Ok(());
            }
            last = header_before(kept, &first.header).await?;
            let key = match last.header.batch {
                BatchNumber::GENESIS => None,
                _ => Some(header_before(kept, &last.header).await?.header.next_key),
            };
            self.earlier.push((last.header, key));
        }
    }

    fn trusts(&self, signed: &SignedHeader) -> bool {
        let has_signed = |(last, key): &(Header, Option<PublicKey>)| match key {
            Some(key) => signed.header.batch <= last.batch && signed.is_signed_by(key),
            None => signed.header == *last,
        };
        self.keyring.check(signed).is_ok() || self.earlier.iter().any(has_signed)
    }

    pub fn as_owner(&self) -> impl Owner {
        |signed: &SignedHeader| self.trusts(signed)
    }
}

async fn header_before(kept: &Kept, next: &Header) -> Result<SignedHeader> {
    let before = header(kept, next.batch - 1).await?;
    next.check_follows(&before.header)?;
    Ok(before)
}
