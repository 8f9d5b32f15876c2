//! The one chain of signed headers that all disks and the store must agree on, a group at a time.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use rootbook_feed::ReadError;
use rootbook_protocol::{BatchNumber, Keyring, SignedHeader};
use rootbook_store::{HistoryError, Name};

use crate::losses::{Loss, Lost};
use crate::source::Source;
use crate::work::Work;

const STORE: &str = "the store";

pub type Headers = BTreeMap<BatchNumber, SignedHeader>;

/// Parts `headers`, which are in order, into those that the ledger signed and the rest. A signature
/// vouches for all that its header links back to.
pub fn vet(keyring: &mut Keyring, headers: &[SignedHeader]) -> [Vec<SignedHeader>; 2] {
    let is_linked = |one: &SignedHeader, next: &SignedHeader| {
        !one.header.hands_over() && next.header.check_follows(&one.header).is_ok()
    };
    let [mut signed, mut unsigned] = [Vec::new(), Vec::new()];
    for linked in headers.chunk_by(is_linked) {
        let count = linked.iter().rposition(|it| keyring.check(it).is_ok()).map_or(0, |at| at + 1);
        if let Some(last) = linked[..count].last() {
            keyring.introduce(last.header.key_id, last.header.next_key);
        }
        signed.extend(&linked[..count]);
        unsigned.extend(&linked[count..]);
    }
    [signed, unsigned]
}

impl Work {
    /// Every header of the group that starts at `first`. It writes nothing.
    pub async fn chain(&self, first: BatchNumber) -> Result<Headers> {
        let mut claims =
            Vec::from_iter(self.sources.iter().map(|it| (&*it.name, self.claimed_by(it, first))));
        let on_disks = Vec::from_iter(claims.iter().flat_map(|(_, claimed)| claimed).copied());
        claims.insert(0, (STORE, self.stored_headers(first, &on_disks).await?));

        let mut chain = BTreeMap::<BatchNumber, (SignedHeader, &str)>::new();
        for (holder, claimed) in claims {
            let is_ours = claimed.iter().all(|it| it.header.ledger == self.filling.trust.ledger);
            ensure!(is_ours, "{holder} has the history of another ledger");
            let [signed, unsigned] = vet(&mut self.keyring.lock(), &claimed);
            for batch in unsigned.iter().map(|it| it.header.batch) {
                let text = format!("{holder}: no trusted key signed its header of batch {batch}");
                self.lose([Loss::certain(Lost::Header(batch), text)]);
            }
            for own in signed {
                let (known, other) = *chain.entry(own.header.batch).or_insert((own, holder));
                if known.header != own.header {
                    bail!(forked(other, holder, own.header.batch));
                }
            }
        }
        for (&batch, (signed, holder)) in &chain {
            if let Some((next, other)) = chain.get(&(batch + 1)) {
                let follows = next.header.check_follows(&signed.header).is_ok();
                ensure!(follows, forked(holder, other, batch));
            }
        }
        Ok(chain.into_iter().map(|(batch, (signed, _))| (batch, signed)).collect())
    }

    /// None of a damaged group, so that it is sent again.
    pub async fn stored_headers(
        &self,
        first: BatchNumber,
        on_disks: &[SignedHeader],
    ) -> Result<Vec<SignedHeader>> {
        match self.kept.claimed_headers_beside(first, on_disks).await {
            Err(HistoryError::Damaged { name: Name::Headers(_), .. }) => Ok(Vec::new()),
            headers => Ok(headers?),
        }
    }

    /// In order. A batch is there twice if its pin has another header than the archive.
    fn claimed_by(&self, source: &Source, first: BatchNumber) -> Vec<SignedHeader> {
        let group = first..first + Name::HEADER_BATCHES;
        let pinned = source.pins.fronts.range(group.clone());
        let mut claimed = Vec::from_iter(pinned.map(|(_, front)| front.published.signed));
        for archive in &source.archives {
            let slots = archive.headers(group.clone());
            for (batch, slot) in BatchNumber::each(group.clone()).zip(slots) {
                let in_delta = || archive.front(batch).map(|front| front.published.signed);
                match slot.or_else(|of_slot| in_delta().map_err(|it| graver(of_slot, it))) {
                    Ok(signed) => claimed.push(signed),
                    // A crash can tear a header whose batch is still to be written.
                    Err(_) if Some(&batch) > archive.batches.last() => {}
                    Err(it) => self.lose(Loss::in_archive(Lost::Header(batch), &source.name, it)),
                }
            }
        }
        claimed.sort_by_key(|signed| signed.header.batch);
        claimed.dedup();
        claimed
    }
}

/// A delta that cannot be read may be sound, whatever its slot has.
fn graver(of_slot: ReadError, of_delta: ReadError) -> ReadError {
    if matches!(of_delta, ReadError::Unreadable(_)) { of_delta } else { of_slot }
}

fn forked(one: &str, other: &str, batch: BatchNumber) -> String {
    let advice = if [one, other].contains(&STORE) {
        ". If that was sent to a store that is not in use yet, empty `recent/`, `kept/`, `forever/` and `upgrade/` there, and begin again"
    } else {
        ""
    };
    format!(
        "{one} and {other} have different histories at batch {batch}, both signed. Move away the data of the node that is wrong, such as one from before a restore{advice}"
    )
}
