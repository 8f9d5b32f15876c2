//! Ordering batches pinned, and asking the nodes what they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join, join_all};
use rootbook_history::{Catalog, Listed, Order, Orders, Past};
use rootbook_io::{Retry, reached};
use rootbook_protocol::{BatchId, BatchNumber, Root, Slicing};
use rootbook_rpc::{Peer, Role, Roster, Transport};
use serde::Serialize;
use tokio::sync::watch;

use crate::Cluster;

const POLL: Duration = Duration::from_millis(200);
/// How long `pin` waits for a server to take the order, or for a pin that is stuck or short of cosignatures.
const PATIENCE: Duration = Duration::from_secs(8);

/// One pinned batch, over all the proof servers that answer.
#[derive(Debug, Serialize)]
pub struct Pinned {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub time_ms: u64,
    pub root: Root,
    pub until_ms: u64,
    /// How many servers have the slice that fewest have. Once any has the cosignatures, one
    /// without them is no copy, since it could give no receipt.
    pub copies: usize,
    pub cosigners: usize,
    pub is_cosigned: bool,
    pub bytes: u64,
    pub trouble: Option<String>,
}

impl Pinned {
    /// From what each server that has the batch says of it.
    fn of(held: &[(&str, &Listed)], slicing: Slicing) -> Self {
        let (pins, &Listed { batch, id, time_ms, root, .. }) =
            (held.iter().map(|it| it.1), held[0].1);
        let is_cosigned = pins.clone().any(|pin| pin.is_cosigned);
        let whole = pins.clone().filter(|pin| pin.is_cosigned == is_cosigned);
        let copies = |slice| whole.clone().filter(|pin| pin.holds(slice)).count();
        let trouble =
            |(name, pin): &(&str, &Listed)| Some(format!("{name}: {}", pin.trouble.as_ref()?));
        Self {
            batch,
            id,
            time_ms,
            root,
            until_ms: pins.clone().map(|pin| pin.until_ms).max().unwrap_or(0),
            copies: slicing.all().slices().map(copies).min().unwrap_or(0),
            cosigners: pins.clone().map(|pin| pin.cosigners).max().unwrap_or(0),
            is_cosigned,
            bytes: pins.map(|pin| pin.bytes).sum(),
            trouble: held.iter().find_map(trouble),
        }
    }
}

/// What the nodes that answer say of their pins.
pub struct Survey {
    catalogs: Vec<(Peer, Catalog)>,
    pub silent: Vec<String>,
    /// Of the ledger nodes that answer, which keep bases and a copy of the orders.
    pub ledgers: Vec<(Peer, Catalog)>,
}

impl Survey {
    pub async fn take(transport: &Transport) -> Result<Self> {
        let (mut catalogs, mut silent, mut cause) = (Vec::new(), Vec::new(), String::new());
        let ask = |role| Catalog::of_each(transport, role);
        let (provers, ledgers) = join(ask(Role::Prover), ask(Role::Ledger)).await;
        for (server, answer) in provers {
            match answer {
                Ok(catalog) => catalogs.push((server, catalog)),
                Err(error) => {
                    cause = format!(": {}: {error}", server.name());
                    silent.push(server.name().to_owned());
                }
            }
        }
        ensure!(!catalogs.is_empty(), "no proof server answers{cause}");
        let heard = |(node, answer): (_, Result<_, _>)| Some((node, answer.ok()?));
        Ok(Self { catalogs, silent, ledgers: ledgers.into_iter().filter_map(heard).collect() })
    }

    /// The batches of which every slice is on some node's disk, oldest first.
    pub fn bases(&self, slicing: Slicing) -> BTreeSet<BatchNumber> {
        let pins = || self.catalogs.iter().chain(&self.ledgers).flat_map(|(_, it)| &it.pins);
        let has = |batch, slice| pins().any(|pin| pin.batch == batch && pin.holds(slice));
        let is_whole = |&batch: &BatchNumber| slicing.all().slices().all(|slice| has(batch, slice));
        pins().map(|pin| pin.batch).filter(is_whole).collect()
    }

    pub fn pins(&self, slicing: Slicing) -> Vec<Pinned> {
        let mut by_batch = BTreeMap::<_, Vec<(&str, &Listed)>>::new();
        for (server, catalog) in &self.catalogs {
            for pin in &catalog.pins {
                by_batch.entry(pin.batch).or_default().push((server.name(), pin));
            }
        }
        by_batch.into_values().map(|held| Pinned::of(&held, slicing)).collect()
    }

    /// The batches that are ordered pinned past `now_ms`, and that no node in reach lists.
    pub fn missing(&self, now_ms: u64) -> Vec<BatchNumber> {
        let catalogs = || self.catalogs.iter().chain(&self.ledgers).map(|(_, catalog)| catalog);
        let mut ordered = Catalog::ordered(catalogs(), now_ms);
        ordered.retain(|&batch| catalogs().all(|catalog| catalog.pin(batch).is_none()));
        ordered
    }

    /// Whether every slice has a proof server that answers.
    fn covers(&self, roster: &Roster, slicing: Slicing) -> bool {
        let members = self.catalogs.iter().filter_map(|(server, _)| roster.named(server.name()));
        slicing.gap(members.map(|member| member.slices())).is_none()
    }

    fn orders(&self) -> Orders {
        let catalogs = self.catalogs.iter().chain(&self.ledgers);
        catalogs.flat_map(|(_, catalog)| catalog.orders.iter().copied()).collect()
    }

    fn order_for(&self, batch: BatchNumber) -> Option<Order> {
        self.orders().standing(batch)
    }

    /// One server is enough, since the others copy it. The ledger nodes keep it in case that one is lost.
    /// Each has the order for a `base` first.
    async fn order(
        &self,
        batch: BatchNumber,
        until_ms: u64,
        now_ms: u64,
        base: Option<Order>,
    ) -> Result<()> {
        // The clock outranks an earlier order that only a silent server knows.
        let next = self.order_for(batch).map_or(0, |order| order.revision.saturating_add(1));
        let order = Order { batch, revision: next.max(now_ms), until_ms };
        // A server that missed a withdrawal would add what it ended to this order.
        let withdrawal = self.orders().of(batch).iter().copied().find(Order::is_withdrawal);
        let give = async |(server, _): &(Peer, Catalog)| {
            for earlier in [base, withdrawal].into_iter().flatten() {
                earlier.give(server).await?;
            }
            order.give(server).await
        };
        // A server answers after two syncs, which on a busy disk can outlast one call.
        let mut retry = Retry::every(POLL).within(PATIENCE);
        while let Some(Err(error)) =
            join_all(self.catalogs.iter().map(give)).await.into_iter().reduce(Result::or)
        {
            ensure!(retry.again().await, "no proof server took the order: {error}");
        }
        join_all(self.ledgers.iter().map(give)).await;
        Ok(())
    }
}

/// What came of a withdrawal.
pub struct Unpinned {
    /// Until when the pin stays, if later batches may have no other base.
    pub base_until_ms: Option<u64>,
    /// The proof servers that will hear of it from the others.
    pub silent: Vec<String>,
}

impl Cluster {
    pub(crate) fn past(&self, transport: &Transport) -> Result<Past> {
        let trust = watch::channel(Arc::new(self.trust()?)).1;
        Ok(Past::new(self.platform().workers(1)?, transport.clone(), trust))
    }

    /// Keeps `batch` provable until `until_ms`, or for as long as it was promised already. Returns
    /// once it is on some proof server's disk with its cosignatures.
    pub async fn pin(&self, batch: BatchNumber, until_ms: u64) -> Result<Pinned> {
        let transport = self.transport()?;
        let past = self.past(&transport)?;
        // So that no order stands for a batch that is gone.
        let slicing = past.rebuild(batch).await?.published().header().slicing;
        let survey = Survey::take(&transport).await?;
        let standing_ms = survey.order_for(batch).map_or(0, |order| order.until_ms);
        survey
            .order(batch, until_ms.max(standing_ms), self.platform().clock().unix_ms(), None)
            .await?;
        reached!("pin: the order is given");

        let mut retry = Retry::every(POLL).within(PATIENCE);
        loop {
            let survey = Survey::take(&transport).await?;
            let obstacle = match survey.pins(slicing).into_iter().find(|pin| pin.batch == batch) {
                Some(pin) if pin.copies > 0 && pin.is_cosigned => return Ok(pin),
                Some(Pinned { copies: 1.., cosigners, .. }) => {
                    format!(
                        "its entries are kept, but {cosigners} cosigners are too few for a receipt"
                    )
                }
                Some(Pinned { trouble: Some(trouble), .. }) => trouble,
                Some(_) if survey.covers(&transport.roster(), slicing) => {
                    retry = retry.within(PATIENCE);
                    "it is being written".into()
                }
                Some(_) => "no proof server answers for some key range".into(),
                None => "no proof server has found it".into(),
            };
            ensure!(
                retry.again().await,
                "batch {batch} is not provable yet: {obstacle}. The order stands until `rootbook unpin`"
            );
        }
    }

    /// Withdraws the order for `batch`.
    pub async fn unpin(&self, batch: BatchNumber) -> Result<Unpinned> {
        let transport = self.transport()?;
        let survey = Survey::take(&transport).await?;
        ensure!(
            survey.order_for(batch).is_some() || !survey.silent.is_empty(),
            "nobody ordered batch {batch} pinned. A scheduled pin or a base goes when its time is up"
        );
        let base = if survey.order_for(batch).is_some_and(|order| !order.is_withdrawal()) {
            let base = self.past(&transport)?.base_before_unpin(batch).await;
            base.context("cannot tell whether later batches need this pin")?
        } else {
            None
        };
        survey.order(batch, 0, self.platform().clock().unix_ms(), base).await?;
        Ok(Unpinned { base_until_ms: base.map(|order| order.until_ms), silent: survey.silent })
    }
}

/// Servers copy pins only from members, so a removal would end any that `name` alone has. Says
/// whether it answered: a dead server must be removable.
pub(crate) async fn require_pins_copied(transport: &Transport, name: &str) -> Result<bool> {
    let answers = Catalog::of_each(transport, Role::Prover).await.into_iter();
    let answers = answers.filter_map(|(server, catalog)| Some((server, catalog.ok()?)));
    let (own, others): (Vec<_>, Vec<_>) = answers.partition(|(server, _)| server.name() == name);
    let copies = Vec::from_iter(others.iter().map(|(_, catalog)| catalog));
    if let Some(batch) = own.iter().find_map(|(_, catalog)| catalog.only_copy(&copies)) {
        bail!(
            "only {name} has all of pinned batch {batch}: wait until another proof server has copied it. To give the pin up, stop {name} first"
        );
    }
    // Another server with an older order would end the pin once it no longer waits for this one.
    for order in own.iter().flat_map(|(_, catalog)| &catalog.orders) {
        for (server, _) in others.iter().filter(|(_, catalog)| !catalog.orders.contains(order)) {
            order.give(server).await.with_context(|| {
                format!("{} did not take the order for batch {}", server.name(), order.batch)
            })?;
        }
    }
    Ok(!own.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_lacks_the_cosignatures_of_another_is_no_copy() {
        let listed = |is_cosigned| Listed {
            batch: BatchNumber::GENESIS,
            id: BatchId(0),
            time_ms: 0,
            root: "00".repeat(32).parse().unwrap(),
            cosigners: usize::from(is_cosigned),
            is_cosigned,
            until_ms: 0,
            promised_ms: 0,
            slices: vec![Slicing::DEFAULT.all()],
            unread: Vec::new(),
            bytes: 0,
            trouble: None,
        };
        for (first, second, copies) in [(false, false, 2), (true, false, 1), (true, true, 2)] {
            let held = [("prover-1", &listed(first)), ("prover-2", &listed(second))];
            let pinned = Pinned::of(&held, Slicing::DEFAULT);
            assert_eq!((pinned.copies, pinned.is_cosigned), (copies, first));
        }
    }
}
