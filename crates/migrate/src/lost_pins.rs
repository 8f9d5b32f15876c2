//! Pins whose batches a refill could not bring back, kept for a restore whose backup does.
//!
//! The backup may be older than the pin, and the disks that knew it may be out of reach by then.
//! Each is an empty object, `upgrade/lost-pins/BATCH`, or `BATCH-FOR_MS-UNTIL_MS` if the pin has an end.

use anyhow::Result;
use bytes::Bytes;
use rootbook_objects::{StoreError, StoreErrorKind};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, History, Term};

const FOLDER: &str = "upgrade/lost-pins/";

pub(super) async fn note_lost_pins(
    history: &History,
    pins: Vec<(BatchNumber, Option<Term>)>,
) -> Result<()> {
    for (batch, term) in pins {
        let term = term.map(|Term { for_ms, until_ms }| format!("-{for_ms}-{until_ms}"));
        let name = format!("{FOLDER}{batch}{}", term.unwrap_or_default());
        let _taken_by_a_repeat = history.objects().create(&name, Bytes::new()).await?;
    }
    Ok(())
}

/// Pins again each of those batches that the store now has.
pub async fn give_back_lost_pins(history: &History) -> Result<()> {
    let objects = history.objects();
    for name in objects.list(FOLDER, None, usize::MAX).await? {
        let Some(hold) = name.strip_prefix(FOLDER).and_then(hold_named) else { continue };
        if history.change(&hold).await?.is_ok() {
            match objects.remove(&name).await {
                Err(StoreError { kind: StoreErrorKind::Locked, .. }) => {}
                removed => removed?,
            }
        }
    }
    Ok(())
}

fn hold_named(name: &str) -> Option<Command> {
    let numbers: Vec<u64> = name.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let (batch, term) = match numbers[..] {
        [batch] => (batch, None),
        [batch, for_ms, until_ms] => (batch, Some(Term { for_ms, until_ms })),
        _ => return None,
    };
    Some(Command::Hold { batch: BatchNumber(batch), term })
}
