//! Removals from a store that may be put back at any moment.
//!
//! No removal can be made to depend on another object. So each object is read first, and its bytes are
//! held until the policy has been seen once more. If the store that took the removal needs it, it is
//! written again. `journal/undoing-a-sweep.md` has what is left.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use rootbook_objects::{StoreError, StoreErrorKind};
use tokio::time::Instant;

use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::{Layer, Life, Name};
use crate::retention::Policy;
use crate::spans::Level;

/// A round takes no more names once it holds this much.
pub(super) const ROUND_BYTES: usize = 64 << 20;
const ROUND_NAMES: usize = 64;
const READS_AT_ONCE: usize = 8;
const REREAD_POLICY_AFTER: Duration = Duration::from_secs(1);
/// An answer that took longer may be from before a pause of this process.
const SLOWEST_POLICY: Duration = Duration::from_secs(10);

/// One copy of an object that is to go.
#[derive(Clone)]
pub(super) struct Unkept {
    pub name: Name,
    pub text: String,
    /// With these its removal can be undone.
    pub bytes: Option<Bytes>,
}

pub(super) struct Guard {
    history: History,
    /// An edition whose layers were in the store when the sweep began. A later one shows less, since
    /// it may have been on its way as the store went back.
    basis: Kept,
    /// The newest policy, with when that was asked.
    seen: Option<(Instant, Arc<Policy>)>,
    /// What may have been removed since then.
    unconfirmed: Vec<Unkept>,
}

/// Readers pass over these, and a scrub makes them again from what every policy keeps with them.
/// They are most of the bytes that are swept.
fn is_only_a_shortcut(name: Name) -> bool {
    matches!(
        name,
        Name::Part(
            Layer::Block(Level::Small | Level::Medium, _) | Layer::Snapshot(Life::Interim, _),
            _
        )
    )
}

fn as_store_error(failure: HistoryError) -> StoreError {
    match failure {
        HistoryError::Unknown(error) => error,
        other => StoreError::damaged(other.to_string()),
    }
}

impl Unkept {
    pub fn held_bytes(&self) -> usize {
        self.bytes.as_ref().map_or(0, Bytes::len)
    }
}

impl Guard {
    pub fn new(history: History, basis: Kept) -> Self {
        Self { history, basis, seen: None, unconfirmed: Vec::new() }
    }

    /// Takes some from the start of `rest`, and gives those that may be removed at once. Call
    /// [`Self::settle`] afterwards.
    pub async fn next_round(&mut self, rest: &mut &[Unkept]) -> Result<Vec<Unkept>, StoreError> {
        let mut round = Vec::<Unkept>::new();
        while round.len() < ROUND_NAMES
            && round.iter().map(Unkept::held_bytes).sum::<usize>() < ROUND_BYTES
            && let Some(some) = rest.split_off(..READS_AT_ONCE.min(rest.len()))
            && !some.is_empty()
        {
            let read = try_join_all(Vec::from_iter(some.iter().map(|it| self.with_bytes(it))));
            round.extend(read.await?.into_iter().flatten());
        }
        let (asked, policy) = match self.seen.clone() {
            Some(recent) if recent.0.elapsed() < REREAD_POLICY_AFTER => recent,
            _ => self.look().await?,
        };
        if asked.elapsed() > SLOWEST_POLICY {
            return Err(StoreError::unreachable(
                "its policy came too slowly to remove anything by",
            ));
        }
        round.retain(|it| !policy.keeps(it.name));
        self.unconfirmed.extend(round.iter().cloned());
        Ok(round)
    }

    /// `None` if it is gone. A removal could then only harm a store that was put back.
    async fn with_bytes(&self, unkept: &Unkept) -> Result<Option<Unkept>, StoreError> {
        if is_only_a_shortcut(unkept.name) {
            return Ok(Some(unkept.clone()));
        }
        match self.history.objects().read(&unkept.text).await {
            Ok(found) => Ok(found.map(|bytes| Unkept { bytes: Some(bytes), ..unkept.clone() })),
            Err(error) if error.kind == StoreErrorKind::Unreachable => Err(error),
            // It is damaged, or in an archive class, and must not stay for ever.
            Err(_) => Ok(Some(unkept.clone())),
        }
    }

    /// Undoes the last round as far as the store needs it. After a failure, call it again.
    pub async fn settle(&mut self) -> Result<(), StoreError> {
        if self.unconfirmed.is_empty() { Ok(()) } else { self.look().await.map(drop) }
    }

    async fn look(&mut self) -> Result<(Instant, Arc<Policy>), StoreError> {
        self.seen = None;
        let asked = Instant::now();
        let newest = match self.history.current().await {
            // It has just found the store put back.
            Err(HistoryError::Missing(_)) => self.history.current().await,
            newest => newest,
        };
        let newest = newest.map_err(as_store_error)?;
        let has_basis = self.has_basis(&newest).await?;
        self.unconfirmed.retain(|it| !has_basis || newest.policy.keeps(it.name));
        // A manifest comes first in its layer, and is so written last.
        while let Some(Unkept { text, bytes, .. }) = self.unconfirmed.last() {
            if let Some(bytes) = bytes {
                let _or_it_never_went = self.history.objects().create(text, bytes.clone()).await?;
            }
            self.unconfirmed.pop();
        }
        if !has_basis {
            return Err(StoreError::damaged(
                "it has gone back during a sweep, whose last removals are undone",
            ));
        }
        Ok(self.seen.insert((asked, newest.policy)).clone())
    }

    async fn has_basis(&self, newest: &Kept) -> Result<bool, StoreError> {
        let Kept { edition, policy, .. } = &self.basis;
        if newest.edition == *edition {
            return Ok(newest.policy == *policy);
        }
        match self.history.policy_of(*edition).await {
            Ok(found) => Ok(found == **policy),
            Err(failure) if failure.calls_for_another_copy() => Ok(false),
            Err(failure) => Err(as_store_error(failure)),
        }
    }
}
