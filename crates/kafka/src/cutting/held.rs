//! Events that would overdraw a balance, until a credit comes.

use std::collections::{BTreeMap, HashMap};

use rootbook_exchange::{Asset, Sign};

use super::event::Event;
use super::places::Place;
use super::record::Record;

/// An account and an asset.
pub(super) type Entry = (String, Asset);

#[derive(Clone)]
pub(super) struct Held {
    record: Record,
    /// With none, it is due to be tried again.
    pub waits_for: Option<Entry>,
    /// How many batches have found it uncovered, though they had all that there was.
    pub batches: u64,
    /// How many have tried it in vain.
    pub tries: u64,
}

impl Held {
    /// `None` for a bad event, which is never held.
    pub fn new(record: Record, waits_for: Option<Entry>) -> Option<Self> {
        record.event.is_ok().then_some(Self { record, waits_for, batches: 0, tries: 0 })
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn event(&self) -> &Event {
        self.record.event.as_ref().expect("it was checked as it was held")
    }
}

/// As of the last saved batch.
pub(super) type Holds = BTreeMap<Place, Held>;

/// Makes due each event whose entry one of `fresh` credits, or another event that is due.
pub(super) fn note_credits<'a>(holds: &mut Holds, fresh: impl Iterator<Item = &'a Event>) {
    let mut waiting = HashMap::<_, Vec<Place>>::new();
    for (place, held) in &*holds {
        if let Some((account, asset)) = &held.waits_for {
            waiting.entry((account.as_str(), *asset)).or_default().push(*place);
        }
    }
    if waiting.is_empty() {
        return;
    }
    let due = holds.values().filter(|held| held.waits_for.is_none()).map(Held::event);
    let mut crediting = Vec::from_iter(due);
    for event in fresh {
        crediting.push(event);
    }
    let mut credited = Vec::new();
    while let Some(event) = crediting.pop() {
        for row in event.rows().filter(|row| row.sign == Sign::Plus) {
            for place in waiting.remove(&(row.account, row.asset)).unwrap_or_default() {
                crediting.push(holds[&place].event());
                credited.push(place);
            }
        }
    }
    for place in credited {
        holds.entry(place).and_modify(|held| held.waits_for = None);
    }
}
