//! What the history must give once the faults are over. The checker judges each proof.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use rootbook_admin::Way;
use rootbook_checker::record::{Ask, Reply};
use rootbook_history::{Past, PastError};
use rootbook_protocol::{
    Auditor, BatchNumber, Cosignature, Encoded, PublicKey, SignedHeader, Trust,
};

use crate::books::SLOTS;
use crate::chronicle::may_have_lost;
use crate::clock::now;
use crate::object_names::{BATCHES, BLOCKS, COSIGNATURES, block_of, number_of};
use crate::observer::{find, since};
use crate::process::Process;
use crate::proofs::{prove, require_let_go, tags_of};
use crate::world::World;

/// Besides the holds and the floor.
const ASKED_OF_NODES: usize = 2;
/// What `rootbook prove` allows a server that is alive. The caller's own limit comes first.
const LONGEST_PROOF: Duration = Duration::from_secs(600);

/// Fails at the first thing that is not given yet.
pub async fn require_whole(world: &World, asker: &Process) -> Result<()> {
    let cluster = asker.cluster()?;
    let head = world.observer.lock().head();
    let policy = world.chronicle().policy.clone();
    let highest_floor = world.chronicle().highest_floor();
    require_mended(world, policy.floor(), |batch| batch <= highest_floor && !policy.keeps(batch))?;
    require_headers(world, head)?;
    let kept = Vec::from_iter((0..=head).filter(|&batch| policy.keeps(batch)));
    let owed = require_cosignatures(world, &cluster.trust()?, &kept)?;

    let offline = cluster.past_by(Way::Offline).await?;
    try_join_all(kept.iter().map(|&batch| rebuild(world, &offline, batch))).await?;

    let mut some = BTreeSet::from_iter(policy.holds.keys().copied().chain([policy.floor()]));
    some.extend(kept.choose_multiple(&mut asker.machine.random(), ASKED_OF_NODES));
    let through_nodes = cluster.past_by(Way::ThroughNodes).await?;
    let servers = cluster.proof_servers()?;
    let ask = async |batch: u64| {
        rebuild(world, &through_nodes, batch).await?;
        for (name, server) in &servers {
            let server = &server.clone().with_timeout(LONGEST_PROOF);
            let lacks = || format!("{name} gives no receipt at batch {batch}");
            prove(world, name, server, Some(batch), (0..SLOTS).collect())
                .await
                .with_context(lacks)?;
            let attested = server.root(Some(BatchNumber(batch)), 0, Duration::ZERO).await;
            let given = attested.with_context(lacks)?.cosignatures;
            let mut keys = owed.iter().filter(|it| it.0 == batch).map(|it| it.1);
            ensure!(
                keys.all(|key| given.iter().any(|it| it.auditor == key)),
                "{name} lacks a cosignature of batch {batch}"
            );
        }
        Ok(())
    };
    try_join_all(some.into_iter().map(ask)).await.map(drop)
}

/// As the commands `rebuild` and `prove` would.
pub async fn rebuild(world: &World, past: &Past, batch: u64) -> Result<()> {
    let asked_at = now();
    let slots = Vec::from_iter(0..SLOTS);
    let read = async {
        let header = past.header(BatchNumber(batch)).await?.header;
        let slices =
            past.rebuild(&header).await?.slices(header.slicing.all().slices().collect(), |_| ());
        slices.try_collect::<Vec<_>>().await?;
        past.prove(&header, &tags_of(world, &slots)).await
    };
    let answer = read.await;
    if let Err(PastError::Expired { .. } | PastError::InGap { .. }) = answer {
        require_let_go(world, "a command", batch);
    }
    let reply =
        Reply::Raw(answer.with_context(|| format!("batch {batch} cannot be rebuilt"))?.encode());
    world.observer.lock().asks.push(Ask {
        prover: "the store".into(),
        slots,
        batch: Some(batch),
        catch_up: false,
        span: since(asked_at),
        reply,
    });
    Ok(())
}

/// A block that the floor has cut has lost some of what it was made from. A restore that brings
/// older batches back lowers the floor, and those that it does not bring back stay expired.
/// A small block needs no mending once its large one is made, but then none of it may be left.
fn require_mended(world: &World, floor: u64, stays_expired: impl Fn(u64) -> bool) -> Result<()> {
    let merged = world.chronicle().policy.merged;
    let objects = world.store.sound_history();
    let is_swept =
        |first| objects.keys().all(|it| !it.starts_with(BLOCKS) || block_of(it) != Some(first));
    for name in world.store.with_wounds(|wounds, place| wounds.unmended(place)) {
        let first = if name.starts_with(BATCHES) { number_of(&name) } else { block_of(&name) };
        let has_expired =
            |first| first <= floor || (name.starts_with(BATCHES) && stays_expired(first));
        let is_merged = |first| name.starts_with(BLOCKS) && first <= merged && is_swept(first);
        ensure!(
            first.is_some_and(|first| has_expired(first) || is_merged(first)),
            "{name} is not mended"
        );
    }
    Ok(())
}

fn require_headers(world: &World, head: u64) -> Result<()> {
    let objects = world.store.sound_history();
    let headers = objects.values().flat_map(|bytes| find::<SignedHeader>(bytes));
    let stored = BTreeSet::from_iter(headers.map(|signed| signed.header.batch.0));
    let observer = world.observer.lock();
    let mut owed = (0..=head).filter(|&batch| !may_have_lost(&world.store, &observer, batch));
    let lost = owed.find(|batch| !stored.contains(batch));
    ensure!(lost.is_none(), "the store lacks header {lost:?}");
    Ok(())
}

/// An auditor with a sound disk skips no batch after its first, and the store gets all that it signs.
/// Gives those cosignatures.
fn require_cosignatures(
    world: &World,
    trust: &Trust,
    kept: &[u64],
) -> Result<Vec<(u64, PublicKey)>> {
    let mut stored = BTreeSet::new();
    for (name, pack) in world.store.sound_history() {
        if name.starts_with(COSIGNATURES) {
            stored.extend(find::<Cosignature>(&pack).map(|it| (it.batch.0, it.auditor)));
        }
    }
    let floor = world.chronicle().policy.floor();
    let overtaken = world.chronicle().overtaken.clone();
    let observer = world.observer.lock();
    let mut owed = Vec::new();
    for Auditor { name, key, .. } in trust.auditors.iter().filter(|it| it.last_batch.is_none()) {
        let is_harmed = observer.harmed.iter().any(|node| node.starts_with(name));
        let Some(signed) = observer.cosigned_by.get(key).filter(|_| !is_harmed) else { continue };
        let afresh_from = if overtaken.contains(key) { floor } else { 0 };
        let first = signed.range(afresh_from..).next().map_or(u64::MAX, |it| floor.max(*it));
        let is_owed = |&&batch: &&u64| {
            (signed.contains(&batch) || batch > first)
                && !may_have_lost(&world.store, &observer, batch)
        };
        for &batch in kept.iter().filter(is_owed).filter(|&&it| trust.first_batch_of(*key) <= it) {
            let who = if signed.contains(&batch) { "the store lacks" } else { "nobody has" };
            ensure!(stored.contains(&(batch, *key)), "{who} {name}'s cosignature of batch {batch}");
            owed.push((batch, *key));
        }
    }
    Ok(owed)
}
