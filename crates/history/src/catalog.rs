//! What a proof server or a ledger node says about its pinned batches, and how to ask it.
//!
//! ```text
//! GET  /v1/pins        a catalog, in JSON
//! POST /v1/pins        takes an order, in JSON, from the exchange
//! GET  /v1/pins/N      the front of pinned batch N
//! GET  /v1/pins/N/S    its slice S, as an open piece whose blinder is zeros
//! ```

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_feed::FeedClient;
use rootbook_protocol::{
    AssetList, BatchId, BatchNumber, Cosignature, DecodeError, Encoded, Published, Reader,
};
use rootbook_protocol::{Root, SliceRange};
use rootbook_rpc::{CallError, Peer, Role, Route, StatusCode, Transport};
use serde::{Deserialize, Serialize};

pub(crate) use crate::orders::Order;
use crate::{Orders, PastError};

const TIMEOUT: Duration = Duration::from_secs(3);
/// The runbook lets any one node lose its disk.
pub(crate) const SAFE_COPIES: usize = 2;
/// Above the longest table and asset list, with a cosignature for every part of 500 auditors.
const FRONT_LIMIT_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Oldest first.
    pub pins: Vec<Listed>,
    /// As [`Orders`] has them.
    pub orders: Vec<Order>,
    /// The slices of batch 0 that a ledger node keeps as segments, until it has pinned that batch.
    #[serde(default)]
    pub genesis: Vec<usize>,
    /// The scheduled batches that a ledger node may yet keep as bases, and has not failed to write.
    #[serde(default)]
    pub awaited: Vec<BatchNumber>,
    pub schedule: Option<ScheduleTime>,
}

/// The time by which a node ends its scheduled pins, and how long it keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleTime {
    pub now_ms: u64,
    pub keep_ms: u64,
    /// The schedule's period. 0 if it has none, and `None` if it does not say.
    pub every_ms: Option<u64>,
    /// The most by which a base that it orders outlives its period, if it says.
    pub base_keep_ms: Option<u64>,
    /// The time by which it ends ordered pins, if it knows.
    pub orders_ms: Option<u64>,
}

impl ScheduleTime {
    /// The latest time at which a node with another `keep_ms` has as much of this schedule as it
    /// should.
    pub(crate) fn for_keeping(self, keep_ms: u64) -> u64 {
        self.now_ms.saturating_add(keep_ms.saturating_sub(self.keep_ms))
    }
}

/// One pinned batch on one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub time_ms: u64,
    pub root: Root,
    /// How many auditors cover every slice.
    pub cosigners: usize,
    /// Whether the cosignatures on its disk are all that its trust file demands.
    pub is_cosigned: bool,
    /// The earliest time at which it may go.
    pub until_ms: u64,
    /// The schedule's part of that, which `unpin` does not end. Release 0.3.0 does not say.
    #[serde(default)]
    pub promised_ms: u64,
    /// Those that are on this server's disk, with no damage found.
    pub slices: Vec<SliceRange>,
    /// Others that are on its disk, and only failed to be read. They may be sound.
    #[serde(default)]
    pub unread: Vec<usize>,
    pub bytes: u64,
    /// Why some slices of the server's key range are still missing.
    pub trouble: Option<String>,
}

impl Listed {
    pub fn holds(&self, slice: usize) -> bool {
        self.slices.iter().any(|range| range.contains(slice))
    }

    #[cfg(test)]
    pub(crate) fn example(batch: BatchNumber, slices: Vec<SliceRange>, unread: Vec<usize>) -> Self {
        Self {
            batch,
            id: BatchId(batch.0),
            time_ms: 0,
            root: Root::ZERO,
            cosigners: 0,
            is_cosigned: false,
            until_ms: 0,
            promised_ms: 0,
            slices,
            unread,
            bytes: 0,
            trouble: None,
        }
    }

    /// What would be lost with this server's disk.
    pub(crate) fn may_hold(&self) -> impl Iterator<Item = usize> {
        self.slices.iter().flat_map(|range| range.slices()).chain(self.unread.iter().copied())
    }
}

impl Catalog {
    pub(crate) async fn of(server: &Peer) -> Result<Self, CallError> {
        server.get(Route::Pins.path()).timeout(TIMEOUT).json().await
    }

    /// The catalog of every other member with that role, or why it gave none.
    pub async fn of_each(
        transport: &Transport,
        role: Role,
    ) -> Vec<(Peer, Result<Self, CallError>)> {
        let mut servers = transport.peers(role);
        servers.retain(|server| server.name() != transport.name());
        let ask = |server: Peer| async move {
            let catalog = Self::of(&server).await;
            (server, catalog)
        };
        join_all(servers.into_iter().map(ask)).await
    }

    /// The oldest pin of which this has a slice, or enough cosignatures, and none of `others` has.
    pub fn only_copy(&self, others: &[&Self]) -> Option<BatchNumber> {
        let is_copied =
            |&slice: &usize| others.iter().any(|it| it.holds(BatchNumber::GENESIS, slice));
        if !self.genesis.iter().all(is_copied) {
            return Some(BatchNumber::GENESIS);
        }
        let is_only_here = |pin: &&Listed| {
            let copies = || others.iter().filter_map(|catalog| catalog.pin(pin.batch));
            pin.may_hold().any(|slice| !copies().any(|copy| copy.holds(slice)))
                || (pin.is_cosigned && !copies().any(|copy| copy.is_cosigned))
        };
        self.pins.iter().find(is_only_here).map(|pin| pin.batch)
    }

    /// The oldest pin of a ledger node that one of the `ledgers` has yet to copy, and of which those
    /// and the `provers` have too few copies for any disk of theirs to be lost.
    pub fn awaited_copy(&self, ledgers: &[&Self], provers: &[&Self]) -> Option<BatchNumber> {
        let is_awaited = |batch, slice| {
            let copies = ledgers.iter().chain(provers).filter(|it| it.holds(batch, slice)).count();
            let awaits = |other: &&Self| {
                (other.schedule.is_none() || other.awaited.contains(&batch))
                    && !other.holds(batch, slice)
            };
            copies < SAFE_COPIES && ledgers.iter().any(awaits)
        };
        let pinned =
            self.pins.iter().flat_map(|pin| pin.may_hold().map(|slice| (pin.batch, slice)));
        let mut held = self.genesis.iter().map(|&it| (BatchNumber::GENESIS, it)).chain(pinned);
        held.find(|&(batch, slice)| is_awaited(batch, slice)).map(|(batch, _)| batch)
    }

    /// The batches that any of `catalogs` has an order to keep past `now_ms`, oldest first.
    pub fn ordered<'a>(catalogs: impl Iterator<Item = &'a Self>, now_ms: u64) -> Vec<BatchNumber> {
        Orders::from_iter(catalogs.flat_map(|it| it.orders.iter().copied())).kept_past(now_ms)
    }

    /// In a pin, or in the segments of genesis.
    pub fn holds(&self, batch: BatchNumber, slice: usize) -> bool {
        (batch == BatchNumber::GENESIS && self.genesis.contains(&slice))
            || self.pin(batch).is_some_and(|pin| pin.holds(slice))
    }

    pub fn pin(&self, batch: BatchNumber) -> Option<&Listed> {
        self.pins.iter().find(|pin| pin.batch == batch)
    }
}

/// What all the others that keep pins have, and who did not say.
pub(crate) struct Catalogs {
    /// Proof servers come first, so that ledger nodes are read last.
    heard: Vec<(Peer, Catalog)>,
    /// How many of those are proof servers.
    provers: usize,
    /// Whether one of those is a ledger node that knows nothing of pins, and so has no time to give.
    has_pinless_ledger: bool,
    pub silent: Vec<(String, Role)>,
}

impl Catalogs {
    pub async fn gather(transport: &Transport) -> Self {
        let ask = |role| Catalog::of_each(transport, role);
        let (provers, ledgers) = join(ask(Role::Prover), ask(Role::Ledger)).await;
        let (mut heard, mut silent) = (Vec::new(), Vec::new());
        let mut has_pinless_ledger = false;
        let provers_heard = provers.iter().filter(|(_, answer)| answer.is_ok()).count();
        for (role, answers) in [(Role::Prover, provers), (Role::Ledger, ledgers)] {
            for (server, answer) in answers {
                match answer {
                    Ok(catalog) => heard.push((server, catalog)),
                    // A ledger node of release 0.3.0 keeps no pin and no order.
                    Err(error)
                        if role == Role::Ledger
                            && error.status() == Some(StatusCode::NOT_FOUND) =>
                    {
                        has_pinless_ledger = true;
                        heard.push((server, Catalog::default()));
                    }
                    Err(_) => silent.push((server.name().to_owned(), role)),
                }
            }
        }
        Self { heard, provers: provers_heard, has_pinless_ledger, silent }
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Peer, Catalog)> {
        self.heard.iter()
    }

    pub fn of_provers(&self) -> impl Iterator<Item = &Catalog> {
        self.heard[..self.provers].iter().map(|(_, catalog)| catalog)
    }

    pub fn of_ledgers(&self) -> impl Iterator<Item = &Catalog> {
        self.heard[self.provers..].iter().map(|(_, catalog)| catalog)
    }

    pub fn has_heard_a_ledger_node(&self) -> bool {
        self.heard.len() > self.provers
    }

    /// Whether that holds of the names of all the proof servers that answered, and of a ledger node's.
    pub fn provers_and_a_ledger_node(&self, holds: impl Fn(&str) -> bool) -> bool {
        let (provers, ledgers) = self.heard.split_at(self.provers);
        let holds = |(node, _): &(Peer, Catalog)| holds(node.name());
        provers.iter().all(holds) && (self.has_pinless_ledger || ledgers.iter().any(holds))
    }

    /// A batch is lost only if everybody who could have a pin or a delta for it has said that it has
    /// none.
    pub fn qualify(&self, error: PastError, feed: &FeedClient) -> PastError {
        let mut names = Vec::from_iter(self.silent.iter().map(|(name, _)| name.clone()));
        names.extend(feed.unheard());
        names.sort();
        names.dedup();
        match error {
            PastError::Gone { batch } | PastError::NoBase { batch, .. } if !names.is_empty() => {
                PastError::Unavailable(format!(
                    "batch {batch} cannot be made from what the archive and the other nodes have, and there is no answer from {}",
                    names.join(", ")
                ))
            }
            other => other,
        }
    }
}

/// All of a pinned batch but its entries.
#[derive(Clone, Debug)]
pub struct Front {
    pub published: Arc<Published>,
    pub assets: Arc<AssetList>,
    pub cosignatures: Vec<Cosignature>,
}

impl Front {
    /// Its table and assets are the ones that its header names. No signature has been checked.
    pub(crate) async fn fetch(server: &Peer, batch: BatchNumber) -> Result<Self, CallError> {
        let call = server.get(&Route::Pin.with(&[&batch])).timeout(TIMEOUT);
        let front = Self::decode(&call.bytes(FRONT_LIMIT_BYTES).await?);
        front.map_err(|error| CallError::Malformed(error.to_string()))
    }
}

impl Encoded for Front {
    fn write(&self, out: &mut Vec<u8>) {
        self.published.write(out);
        self.assets.write(out);
        out.extend((self.cosignatures.len() as u32).to_be_bytes());
        self.cosignatures.iter().for_each(|cosignature| cosignature.write(out));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (published, assets) = (Published::read(reader)?, AssetList::read(reader)?);
        if assets.digest() != published.header().assets {
            return Err(DecodeError::Invalid("the asset list is not the header's"));
        }
        let cosignatures =
            (0..reader.u32()?).map(|_| Cosignature::read(reader)).collect::<Result<_, _>>()?;
        Ok(Self { published: Arc::new(published), assets: Arc::new(assets), cosignatures })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ledger_node_is_needed_until_a_second_copy_that_is_on_its_way_has_come() {
        let schedule = Some(ScheduleTime {
            now_ms: 0,
            keep_ms: 0,
            every_ms: None,
            base_keep_ms: None,
            orders_ms: None,
        });
        let content = Catalog { schedule, ..Catalog::default() };
        let holder = Catalog { genesis: vec![0], ..content.clone() };
        let waiting = Catalog { awaited: vec![BatchNumber::GENESIS], ..content.clone() };
        for new in [&waiting, &Catalog::default()] {
            assert_eq!(holder.awaited_copy(&[new, new], &[&holder]), Some(BatchNumber::GENESIS));
            assert_eq!(holder.awaited_copy(&[new, &holder], &[&holder]), None);
        }
        assert_eq!(holder.awaited_copy(&[&content, &content], &[&holder]), None);
    }
}
