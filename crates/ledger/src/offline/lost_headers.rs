//! Finding headers that nobody has kept, from the hash that the next one names.
//!
//! A batch's rows give all of its header but the id and the time, and its neighbours bound those.

use rootbook_protocol::{BatchId, Digest, Header, Secret};

/// Each costs a hash.
const MOST_GUESSES: f64 = 1e9;

#[derive(Debug, thiserror::Error)]
pub enum Unfound {
    #[error("these are not the rows of the batches before the next known header")]
    OtherRows,
    #[error("finding the lost headers' ids and times would take over a billion guesses")]
    TooMany,
}

/// `drafts` are the headers between `before` and `next` under any ids and times, each with the digest
/// of its rows.
pub fn find(
    secret: &Secret,
    before: &Header,
    drafts: &[(Header, Digest)],
    next: &Header,
) -> Result<Vec<Header>, Unfound> {
    let count = drafts.len() as u64;
    let choices = |among: u64| {
        (0..count).map(|n| among.saturating_sub(n) as f64 / (n + 1) as f64).product::<f64>()
    };
    let ids = next.id.0.saturating_sub(before.id.0).saturating_sub(1);
    let times = next.time_ms.saturating_sub(before.time_ms).saturating_add(count);
    if choices(ids) * choices(times) > MOST_GUESSES {
        return Err(Unfound::TooMany);
    }
    guess(secret, before, drafts, next).ok_or(Unfound::OtherRows)
}

fn guess(
    secret: &Secret,
    before: &Header,
    drafts: &[(Header, Digest)],
    next: &Header,
) -> Option<Vec<Header>> {
    let previous = before.hash();
    let Some(((draft, rows), later)) = drafts.split_first() else {
        return (previous == next.previous).then(Vec::new);
    };
    (before.id.0 + 1..next.id.0.saturating_sub(later.len() as u64)).map(BatchId).find_map(|id| {
        let rows_mark = secret.rows_mark(&draft.ledger, id, rows);
        (before.time_ms..=next.time_ms).rev().find_map(|time_ms| {
            let header = Header { id, time_ms, previous, rows_mark, ..*draft };
            guess(secret, &header, later, next).map(|later| [vec![header], later].concat())
        })
    })
}
