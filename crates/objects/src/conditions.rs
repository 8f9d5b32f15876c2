//! Trying a store before a ledger is founded on it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::error::StoreError;
use crate::objects::{Creation, Objects};

/// Above a batch of a million rows, and a part of a snapshot.
const LARGEST_OBJECT_MIB: usize = 64;
const RACES: usize = 4;
const RACERS: usize = 8;
const LISTING_TRIES: usize = 10;
const LISTING_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Needs no listing, so a bucket that cannot list in order will do.
    Anchor,
    /// With or without the anchor.
    History,
}

/// Whether the trial's objects could be removed. A refusal is no fault: the bucket may have a lock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Removal {
    Done,
    Refused(StoreError),
}

/// Fails unless the store creates only what is absent, also in a race, and gives back what it took.
/// It writes a few small objects under `check/`, in a folder named by `random`.
///
/// Passing is evidence and not proof: a store may lose a race that is closer than these.
pub async fn check_conditions(
    store: &dyn Objects,
    purpose: Purpose,
    random: u64,
) -> Result<Removal, StoreError> {
    let prefix = format!("check/{random:016x}/");
    let names: Vec<_> = (0..=RACES).map(|number| format!("{prefix}{number}")).collect();
    // If this fails there is nothing to remove, and trying would double the wait for a silent store.
    let _taken_if_it_was_sent_twice = store.create(&names[0], "first".into()).await?;
    let trial = async {
        check_alone(store, &names[0]).await?;
        for name in &names[1..] {
            check_race(store, name).await?;
        }
        match purpose {
            Purpose::Anchor => Ok(()),
            Purpose::History => check_listing(store, &prefix, &names).await,
        }
    }
    .await;
    for name in &names {
        if let Err(refusal) = store.remove(name).await {
            return trial.map(|()| Removal::Refused(refusal));
        }
    }
    trial.map(|()| Removal::Done)
}

/// Fails unless the way to a bucket takes the history's largest object, which a proxy may refuse. The
/// first batches are often small, so that would otherwise show only later.
pub async fn check_largest(store: &dyn Objects, random: u64) -> Result<(), StoreError> {
    let name = format!("check/{random:016x}/largest");
    let created = store.create(&name, vec![0; LARGEST_OBJECT_MIB << 20].into()).await;
    let _a_lock_may_keep_it = store.remove(&name).await;
    created.map(drop).map_err(|mut error| {
        error.message += &format!(
            ". Small objects pass, but not one of {LARGEST_OBJECT_MIB} MiB, as the history has"
        );
        error
    })
}

fn require(holds: bool, problem: &str) -> Result<(), StoreError> {
    if holds { Ok(()) } else { Err(StoreError::misconfigured(problem)) }
}

const IGNORES_CONDITIONS: &str = "it wrote over an object that it was told to create only if \
    absent. Use a service or version with conditional writes (If-None-Match), and no proxy that \
    drops that header";

async fn check_alone(store: &dyn Objects, name: &str) -> Result<(), StoreError> {
    let first = Some(Bytes::from("first"));
    require(
        store.read(name).await? == first,
        "it did not give back an object that it had just taken. Reads must be strongly \
         consistent, with no cache in between",
    )?;
    let second = store.create(name, "second".into()).await?;
    require(second == Creation::Taken && store.read(name).await? == first, IGNORES_CONDITIONS)?;
    require(
        store.read_range(name, 1..4).await? == Some("irs".into()),
        "it gave the wrong bytes for a part of an object. It must support Range",
    )?;
    require(
        store.read(&format!("{name}-absent")).await?.is_none(),
        "it gave an object that was never written",
    )
}

async fn check_race(store: &dyn Objects, name: &str) -> Result<(), StoreError> {
    // This opens the racers' connections, and would leave "absent" in a cache.
    try_join_all((0..RACERS).map(|_| store.read(name))).await?;
    let entries: Vec<Bytes> = (0..RACERS).map(|racer| racer.to_string().into()).collect();
    let answers = join_all(entries.iter().map(|bytes| store.create(name, bytes.clone()))).await;
    let answers: Vec<_> = answers.into_iter().collect::<Result<_, _>>()?;
    let kept = store.read(name).await?;
    let winner = entries.iter().position(|bytes| Some(bytes) == kept.as_ref());
    require(winner.is_some(), "it still lacks an object that it has taken. Turn off any cache")?;
    // The winner itself may have been told `Taken`, if its first answer was lost.
    let mut losers = (0..RACERS).filter(|&racer| Some(racer) != winner);
    require(losers.all(|racer| answers[racer] == Creation::Taken), IGNORES_CONDITIONS)
}

async fn check_listing(
    store: &dyn Objects,
    prefix: &str,
    names: &[String],
) -> Result<(), StoreError> {
    for _ in 0..LISTING_TRIES {
        if store.list(prefix, Some(&names[0]), 2).await? == names[1..3] {
            return Ok(());
        }
        sleep(LISTING_PAUSE).await;
    }
    Err(StoreError::misconfigured(
        "it does not list objects in order from a given name. A directory bucket can hold the \
         anchor, but not the history",
    ))
}
