//! Which cut a connector goes on from, given the ledger's last note and the operator's word.

use anyhow::{Context, Result, bail, ensure};
use rootbook_exchange::{LastNote, Position};

use crate::cutting::Cut;

/// The operator's word that the books as of an id have just the events below some offsets.
///
/// It counts only until a later batch has a note, so it may be given at every start.
#[derive(Clone, Debug)]
pub struct Start {
    pub after: u64,
    /// By partition. Any others start at 0.
    pub offsets: Vec<u64>,
}

pub(crate) fn how_to_start(last_id: u64) -> String {
    format!(
        "Give `--after {last_id}`, and with `--from` the first offset in each partition whose event \
         the books lack"
    )
}

/// `None` if nothing says which events the ledger has.
pub(crate) fn last_cut(
    topic: &str,
    start: Option<&Start>,
    position: &Position,
) -> Result<Option<Cut>> {
    let last_id = position.last_id.0;
    let way_on = how_to_start(last_id);
    match (&position.note, start) {
        (LastNote::Saved(saved), _) if start.is_none_or(|start| saved.id.0 > start.after) => {
            let cut = Cut::decode(saved.note.as_bytes()).with_context(|| {
                format!("the note of id {} is another program's. {way_on}", saved.id)
            })?;
            ensure!(cut.topic == topic, "the ledger follows the topic {}. {way_on}", cut.topic);
            Ok(Some(cut))
        }
        (_, Some(Start { after, offsets })) => {
            ensure!(
                *after == last_id,
                "--after is {after}, but the last saved id is {last_id}. {way_on}"
            );
            Ok(Some(Cut::start(topic, offsets)))
        }
        (LastNote::None, None) => Ok(None),
        (_, None) => bail!("a restore has lost the ledger's offsets. {way_on}"),
    }
}
