//! The followers' `last-batches` in the cluster folder, as witnesses.

use anyhow::Result;
use rootbook_protocol::{BatchNumber, Encoded, Published, Reader, SignedHeader};

use crate::Recovery;
use crate::chain::own_keys;
use crate::trees::saved_batches;

/// Whose `last-batches` shows which batch past `newest`, with its header unless that is damaged.
///
/// An anchor that is too new cannot say that those were published, and the follower may be lost.
pub fn last_batches_past(
    cluster: &Recovery,
    newest: BatchNumber,
) -> Result<Vec<(BatchNumber, String, Option<SignedHeader>)>> {
    let keyring = own_keys(cluster, &cluster.trust()?)?;
    let mut shown = Vec::new();
    for (member, saved) in saved_batches(cluster)? {
        let who = format!("{}'s data/last-batches", member.name);
        let later = saved.batches().unwrap_or_default().split_off(&(newest + 1));
        for batch in later.into_iter().rev() {
            let front = saved.front(batch).ok();
            let published = front.and_then(|it| Published::read(&mut Reader::new(&it)).ok());
            match published.map(|it| it.signed) {
                Some(signed) if keyring.is_stolen(signed.header.key_id) => {}
                Some(signed) if keyring.check(&signed).is_ok() => {
                    shown.push((signed.header.batch, who, Some(signed)));
                    break;
                }
                // A damaged file still shows by its name that there was such a batch.
                _ => shown.push((batch, who.clone(), None)),
            }
        }
    }
    Ok(shown)
}
