//! Reading all of a store that may be in use, and in the middle of a change of key.

use parking_lot::Mutex;
use rootbook_objects::{Location, async_trait};
use rootbook_protocol::{BatchNumber, Keyring, SignedHeader};
use rootbook_store::{Copier, History, HistoryError, Owner, Unmended, Verified};

use crate::Recovery;
use crate::headers::keys_up_to;
use crate::place::{Held, Place};

/// Follows the changes of key as it meets them, so it needs no one header to be sound.
struct Follower<'a> {
    history: &'a History,
    keyring: Mutex<Keyring>,
    /// Why a change could not be read.
    failure: Mutex<Option<HistoryError>>,
}

impl<'a> Follower<'a> {
    fn new(history: &'a History, known: Keyring) -> Self {
        Self { history, keyring: Mutex::new(known), failure: Mutex::default() }
    }
}

#[async_trait]
impl Owner for Follower<'_> {
    fn stored(&self) -> Option<BatchNumber> {
        None
    }

    async fn trusts(&self, signed: &SignedHeader) -> bool {
        let known = self.keyring.lock().clone();
        if known.knows(signed.header.key_id) {
            return known.check(signed).is_ok();
        }
        let followed = async { keys_up_to(&self.history.current().await?, known, signed).await };
        match followed.await.map_err(anyhow::Error::downcast) {
            Ok(later) => {
                *self.keyring.lock() = later;
                true
            }
            Err(Ok(failure)) => {
                *self.failure.lock() = Some(failure);
                false
            }
            Err(Err(_not_the_ledgers)) => false,
        }
    }
}

/// `known` may lack the newest keys, as a trust file does until the one before is retired.
pub async fn verify_store(history: &History, known: Keyring) -> Result<Verified, HistoryError> {
    let follower = Follower::new(history, known);
    let verified = history.verify(&follower).await;
    let Some(failure) = follower.failure.into_inner() else { return verified };
    if matches!(failure, HistoryError::Unknown(_)) && !failure.is_unreadable() {
        return Err(failure);
    }
    // A header whose key could not be read is no sign of another history.
    let keyring = follower.keyring.into_inner();
    let cause = |error| match error {
        HistoryError::OtherHeader(signed) if !keyring.knows(signed.header.key_id) => {
            failure.clone()
        }
        other => other,
    };
    let mut verified = verified.map_err(cause)?;
    for fault in &mut verified.faults {
        fault.error = cause(fault.error.clone());
    }
    Ok(verified)
}

impl Recovery {
    /// For after a restore from `backup`, which compares the store's older objects only by name.
    pub async fn mend_store_from(&self, backup: &Location) -> anyhow::Result<Unmended> {
        let trust = self.trust()?;
        let held = Place::new(&**self.platform(), backup)?.read(trust.ledger).await?;
        let Held::Copy(copy) = held else { return Ok(Unmended::default()) };
        Ok(mend(&self.history()?, &copy, trust.keyring()).await?)
    }
}

/// Reads all of `store`, and takes what is lost or damaged there from `source`.
pub(crate) async fn mend(
    store: &History,
    source: &History,
    known: Keyring,
) -> Result<Unmended, HistoryError> {
    let store = store.patient();
    Copier::new(source.patient(), store.clone()).mend_store(&Follower::new(&store, known)).await
}
