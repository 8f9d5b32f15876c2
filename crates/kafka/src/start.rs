//! Which cut a connector goes on from, given the ledger's last note and the operator's word.

use anyhow::{Context, Result, bail, ensure};
use rootbook_exchange::{LastNote, Position};

use crate::cutting::{Cut, PartitionCut, Stop, TopicId};

/// The operator's word that the books as of an id have just the events below some offsets.
///
/// It counts only until a later batch has a note, so it may be given at every start.
#[derive(Clone, Debug)]
pub struct Start {
    pub after: u64,
    /// For every partition. They are 0 if none are given and the ledger has never had a note.
    pub offsets: Option<Vec<u64>>,
    /// Whether the books still lack the debits that the last note holds back.
    pub keeps_held: Option<bool>,
}

/// The topic as a run of the connector has found it.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub name: &'a str,
    pub id: TopicId,
    pub partitions: usize,
}

/// With `OFFSET` in place of each that only the operator can know.
fn flags(last_id: u64, offsets: impl IntoIterator<Item = Option<u64>>) -> String {
    let place = |(partition, offset): (usize, Option<u64>)| match offset {
        Some(offset) => format!("{partition}:{offset}"),
        None => format!("{partition}:OFFSET"),
    };
    let places = Vec::from_iter(offsets.into_iter().enumerate().map(place));
    format!("`--after {last_id} --from {}`", places.join(","))
}

pub(crate) fn made_anew(source: Source, position: &Position) -> Stop {
    Stop::OtherLog(format!(
        "the topic was made anew, and no longer has the events that the ledger took from it. \
         Reconcile, and give the first offset in each partition whose event the books lack. \
         If they lack all, that is {}",
        flags(position.last_id.0, vec![Some(0); source.partitions])
    ))
}

/// `intact` has, for each partition, the offset up to which it is as `cut` knew it, if that is known.
pub(crate) fn rewritten(cut: &Cut, intact: &[Option<u64>], position: &Position) -> Stop {
    let mut changed =
        cut.partitions.iter().enumerate().filter(|(at, it)| intact[*at] != Some(it.to));
    let (partition, PartitionCut { to, .. }) = changed.next().expect("one has changed");
    let others = match changed.count() {
        0 => String::new(),
        others => format!(" ({} partitions in all)", others + 1),
    };
    let flags = flags(position.last_id.0, intact.iter().copied());
    Stop::OtherLog(match cut.writer {
        0 => {
            format!("--from {partition}:{to} is beyond that partition's end{others}: mend {flags}")
        }
        _ => format!(
            "partition {partition} no longer has the events that the ledger took from it, up to \
             offset {to}{others}: it has lost its newest records. Reconcile, and give the first \
             offset in each partition whose event the books lack. If they lack all that came since \
             the loss, that is {flags}"
        ),
    })
}

impl Source<'_> {
    pub fn how_to_start(self, position: &Position) -> String {
        let noted = self.own_note(position);
        let offset = |partition: usize| {
            Some(noted.as_ref()?.1.partitions.get(partition).map_or(0, |cut| cut.to))
        };
        let flags = flags(position.last_id.0, (0..self.partitions).map(offset));
        let meaning = "Give the first offset in each partition whose event the books lack";
        match noted {
            Some((id, _)) => format!("{meaning}. At id {id} those were as in {flags}"),
            None => format!("{meaning}, as in {flags}"),
        }
    }

    /// The ledger's last note and its id, if that is about this topic.
    fn own_note(self, position: &Position) -> Option<(u64, Cut)> {
        let LastNote::Saved(saved) = &position.note else { return None };
        let cut = Cut::decode(saved.note.as_bytes())?;
        let is_own = cut.topic == self.name && cut.may_be_of(self.id, self.partitions);
        is_own.then_some((saved.id.0, cut))
    }

    /// `None` if nothing says which events the ledger has.
    pub fn last_cut(self, start: Option<&Start>, position: &Position) -> Result<Option<Cut>> {
        let way_on = || self.how_to_start(position);
        match (&position.note, start) {
            (LastNote::Saved(saved), _) if start.is_none_or(|start| saved.id.0 > start.after) => {
                let cut = Cut::decode(saved.note.as_bytes()).with_context(|| {
                    format!("the note of id {} is another program's. {}", saved.id, way_on())
                })?;
                let topic = &cut.topic;
                ensure!(topic == self.name, "the ledger follows the topic {topic}. {}", way_on());
                Ok(Some(cut))
            }
            (_, Some(start)) => self.stated_cut(start, position).map(Some),
            (LastNote::None, None) => Ok(None),
            (_, None) => bail!("a restore has lost the ledger's offsets. {}", way_on()),
        }
    }

    fn stated_cut(self, start: &Start, position: &Position) -> Result<Cut> {
        let (after, last_id, count) = (start.after, position.last_id.0, self.partitions);
        let way_on = || self.how_to_start(position);
        ensure!(
            after == last_id,
            "--after is {after}, but the last saved id is {last_id}. {}",
            way_on()
        );
        let offsets = match &start.offsets {
            Some(offsets) if offsets.len() == count => offsets,
            None if position.note == LastNote::None => &Vec::new(),
            _ => bail!("--from must name every partition, and the topic has {count}. {}", way_on()),
        };
        let mut cut = Cut::start(self.name, offsets);
        let Some((noted_id, noted)) = self.own_note(position) else { return Ok(cut) };
        let held = noted.held().filter(|it| offsets.get(it.partition) > Some(&it.offset));
        let held = Vec::from_iter(held);
        let Some(first) = held.first() else { return Ok(cut) };
        // A later batch, such as one that reconciles, may have applied them.
        let keeps_held = start.keeps_held.or((noted_id == last_id).then_some(true));
        let question = format!(
            "{first}: this debit was still held back at id {noted_id} ({} in all), and the ledger has \
             had other batches since. Add `--held keep` if the books still lack those events, or \
             `--held drop` if they have them",
            held.len()
        );
        if keeps_held.context(question)? {
            held.iter().for_each(|it| cut.partitions[it.partition].held.insert_one(it.offset));
        }
        Ok(cut)
    }
}
