//! Slots in etcd, which holds all its keys in memory and so cannot keep years of them.
//!
//! A claim moves the key `last` up by one in the transaction that writes the slot. That key alone
//! says which slots are taken, so old ones can be dropped and still never be taken again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::client::{Etcd, LAST};
use super::messages::{Condition, Operation, Outcome, Transaction};
use crate::error::{StoreError, StoreErrorKind};
use crate::slots::{Claim, Place, Slots, check_size};

/// Twice the entries of the longest log by default. A node that lacks more slots than that gets a
/// peer's state, and never reads them.
const SLOTS_KEPT: u64 = 200_000;
/// These two found the anchor, and stay.
const FIRST_TO_DROP: u64 = 2;
/// Slots are dropped this many times while all that are kept are replaced.
const DROPS_IN_A_TURN: u64 = 1000;
const TRIAL: &str = "trial";
const LACKS_STATUS: &str = "etcd does not give its Status to this user, so after most ledger nodes restart, roots wait for \
    every relay and proof server. etcd 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11 give it only to the role root: upgrade \
    etcd, or grant that role";

pub struct EtcdSlots {
    etcd: Etcd,
    kept: u64,
    refused_upkeep: Arc<Mutex<Option<StoreError>>>,
    lacks_status: AtomicBool,
}

fn slot_name(slot: u64) -> String {
    format!("slots/{slot:020}")
}

impl EtcdSlots {
    pub fn new(etcd: Etcd) -> Self {
        Self::keeping(SLOTS_KEPT, etcd)
    }

    pub fn keeping(kept: u64, etcd: Etcd) -> Self {
        Self { etcd, kept, refused_upkeep: Arc::default(), lacks_status: AtomicBool::new(false) }
    }

    fn look_at(&self, slot: u64) -> Vec<Operation> {
        [LAST, &slot_name(slot)].map(|name| Operation::get(self.etcd.key(name))).into()
    }

    /// `outcome` is that of [`Self::look_at`].
    async fn slot_in(&self, outcome: &Outcome, slot: u64) -> Result<Option<Bytes>, StoreError> {
        let name = slot_name(slot);
        let age = last_in(outcome)?.and_then(|last| last.checked_sub(slot));
        let lost = |name| StoreError::damaged(format!("etcd has lost {}", self.etcd.key(name)));
        match (outcome.found(1).first(), age) {
            (None, None) => Ok(None),
            (Some(entry), Some(_)) => self.etcd.contents(&name, entry).await.map(Some),
            (Some(_), None) => Err(lost(LAST)),
            (None, Some(age)) if slot < FIRST_TO_DROP || age < self.kept => Err(lost(&name)),
            (None, Some(_)) => Err(StoreError::unreachable(format!(
                "etcd no longer keeps slot {slot}. This node needs a peer's newer state, or if none \
                 has one, `rootbook restore`"
            ))),
        }
    }
}

fn last_in(outcome: &Outcome) -> Result<Option<u64>, StoreError> {
    let Some(entry) = outcome.found(0).first() else { return Ok(None) };
    let number = std::str::from_utf8(&entry.value).ok().and_then(|text| text.parse().ok());
    let damaged = || StoreError::damaged(format!("etcd's key {} is no number", entry.key));
    number.map(Some).ok_or_else(damaged)
}

/// Without compaction etcd keeps what is deleted, and by default it never compacts.
async fn drop_up_to(etcd: Etcd, slot: u64) -> Result<(), StoreError> {
    let [first, last, end] = [FIRST_TO_DROP, slot, slot + 1].map(slot_name);
    let operations = vec![
        Operation::get(etcd.key(&end)),
        Operation::delete(etcd.key(&first)..etcd.key(&end)),
        Operation::delete(etcd.parts(&first, &last)),
    ];
    match etcd.apply(operations).await?.found(0) {
        [oldest_kept, ..] => etcd.compact(oldest_kept.created_at).await,
        [] => Ok(()),
    }
}

#[async_trait]
impl Slots for EtcdSlots {
    async fn claim(&self, slot: u64, bytes: Bytes) -> Result<Claim, StoreError> {
        check_size(&bytes)?;
        let Self { etcd, kept, .. } = self;
        let name = slot_name(slot);
        let value = etcd.prepare(&name, &bytes).await?;
        let is_next = match slot.checked_sub(1) {
            Some(before) => Condition::holds(etcd.key(LAST), before.to_string()),
            None => Condition::is_absent(etcd.key(LAST)),
        };
        let transaction = Transaction {
            conditions: vec![is_next, Condition::is_absent(etcd.key(&name))],
            then: vec![
                Operation::put(etcd.key(LAST), slot.to_string().into()),
                Operation::put(etcd.key(&name), value.clone()),
            ],
            otherwise: self.look_at(slot),
        };
        let outcome = etcd.transact(&transaction).await?;
        if !outcome.conditions_held && !outcome.found(1).iter().any(|it| it.value == value) {
            return Ok(self
                .slot_in(&outcome, slot)
                .await?
                .map_or(Claim::NoPredecessor, Claim::Held));
        }
        if slot >= kept + FIRST_TO_DROP && slot.is_multiple_of(kept.div_ceil(DROPS_IN_A_TURN)) {
            // No root waits for this. If it fails, the next does its work too.
            let dropping = drop_up_to(etcd.clone(), slot - kept);
            let refused = self.refused_upkeep.clone();
            tokio::spawn(async move {
                let failure = dropping.await.err();
                *refused.lock() = failure.filter(|it| it.kind != StoreErrorKind::Unreachable);
            });
        }
        Ok(Claim::Won)
    }

    async fn read(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        self.slot_in(&self.etcd.get(self.look_at(slot)).await?, slot).await
    }

    /// These come over a hundred times a second, and each member that is asked costs etcd's leader a round.
    async fn glance_at(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        self.slot_in(&self.etcd.apply(self.look_at(slot)).await?, slot).await
    }

    async fn last(&self, _at_least: u64) -> Result<Option<u64>, StoreError> {
        last_in(&self.etcd.get(vec![Operation::get(self.etcd.key(LAST))]).await?)
    }

    async fn place(&self) -> Result<Place, StoreError> {
        let key = self.etcd.key(&slot_name(0));
        let outcome = self.etcd.get(vec![Operation::get(key.clone())]).await?;
        let lacking = || StoreError::damaged(format!("the anchor lacks its first slot, {key}"));
        let first = outcome.found(0).first().ok_or_else(lacking)?;
        Ok(Place::Outside(format!("etcd {} {} {key}", outcome.origin.cluster, first.created_at)))
    }

    async fn was_rebuilt(&self) -> Result<bool, StoreError> {
        self.etcd.was_rebuilt().await
    }

    async fn note_servers(&self, newest: u64) -> Result<(), StoreError> {
        let servers = self.etcd.servers().await?;
        self.lacks_status.store(!servers.has_status, Relaxed);
        if self.last(newest).await? >= Some(newest) {
            self.etcd.note(servers).await?;
        }
        Ok(())
    }

    fn refused_upkeep(&self) -> Option<StoreError> {
        let refusal = self.refused_upkeep.lock().take()?;
        let message = format!(
            "the anchor's old slots cannot be compacted, so etcd fills unless it has --auto-compaction-retention: {}",
            refusal.message
        );
        Some(StoreError { message, ..refusal })
    }

    fn lack_in_note(&self) -> Option<&'static str> {
        self.lacks_status.load(Relaxed).then_some(LACKS_STATUS)
    }

    fn is_outside(&self) -> bool {
        true
    }

    async fn try_writing(&self) -> Result<(), StoreError> {
        self.etcd.apply(vec![Operation::put(self.etcd.key(TRIAL), Bytes::new())]).await.map(drop)
    }
}
