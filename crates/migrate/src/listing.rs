//! What a store has already, so that a repeat costs little.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use rootbook_objects::Objects;
use rootbook_protocol::BatchNumber;
use rootbook_store::{Layer, Level, Name};

use crate::side_by_side;

const LISTINGS_AT_ONCE: usize = 32;
const BATCHES_PER_FOLDER: u64 = 1000;
const FOLDER_LETTERS: usize = "000441/504/".len();

pub fn small_block(first: BatchNumber) -> Name {
    Name::Manifest(Layer::Block(Level::Small, first))
}

/// The names for `batches` in the same folder as those that `like` gives.
pub async fn names(
    objects: &Arc<dyn Objects>,
    like: fn(BatchNumber) -> Name,
    batches: RangeInclusive<BatchNumber>,
) -> Result<Vec<Name>> {
    let folder = like(BatchNumber::GENESIS).folder();
    let Some(oldest) = objects.list(folder, None, 1).await?.pop() else { return Ok(Vec::new()) };
    let first =
        Name::parse(&oldest).and_then(Name::batch).unwrap_or_default().max(*batches.start());
    let mut jobs = Vec::new();
    for thousand in first.0 / BATCHES_PER_FOLDER..=batches.end().0 / BATCHES_PER_FOLDER {
        let mut prefix = like(BatchNumber(thousand * BATCHES_PER_FOLDER)).to_string();
        prefix.truncate(folder.len() + FOLDER_LETTERS);
        let objects = objects.clone();
        jobs.push(async move { Ok(objects.list(&prefix, None, usize::MAX).await?) });
    }
    let listed = side_by_side(LISTINGS_AT_ONCE, jobs).await?;
    let names = listed.iter().flatten().filter_map(|text| Name::parse(text));
    Ok(names.filter(|name| name.batch().is_some_and(|it| batches.contains(&it))).collect())
}

/// Those of `batches` for which the store has the very name that `name` gives.
pub async fn batches(
    objects: &Arc<dyn Objects>,
    name: fn(BatchNumber) -> Name,
    batches: RangeInclusive<BatchNumber>,
) -> Result<BTreeSet<BatchNumber>> {
    let listed = names(objects, name, batches).await?.into_iter();
    Ok(listed.filter_map(|listed| listed.batch().filter(|&it| name(it) == listed)).collect())
}

/// The first batch of each whole group of headers.
pub async fn header_groups(objects: &dyn Objects) -> Result<BTreeSet<BatchNumber>> {
    let listed = objects.list(Name::Headers(BatchNumber::GENESIS).folder(), None, usize::MAX);
    Ok(listed.await?.iter().filter_map(|text| Name::parse(text)?.batch()).collect())
}

/// `batches` are in order.
pub fn stretches(batches: impl Iterator<Item = BatchNumber>) -> Vec<RangeInclusive<BatchNumber>> {
    let mut stretches = Vec::<RangeInclusive<BatchNumber>>::new();
    for batch in batches {
        match stretches.last_mut() {
            Some(last) if *last.end() + 1 == batch => *last = *last.start()..=batch,
            _ => stretches.push(batch..=batch),
        }
    }
    stretches
}
