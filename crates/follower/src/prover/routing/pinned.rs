//! Proofs under pinned batches that have left the latest roots.
//!
//! What this server's disk cannot prove, it asks of the other holders: slices outside its key
//! range, slices that it has yet to write, and walks that run into damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use rootbook_history::{Pin, Pins};
use rootbook_io::{Host, Lane, Turns};
use rootbook_protocol::{ProofAnswer, Tag};
use rootbook_rpc::Refusal;

use super::share::{Question, Share};
use super::{Leeway, ask_any, join};
use crate::prover::gate::Gate;
use crate::prover::proving::{Proved, checked};
use crate::prover::server::Prover;

/// With the long proofs, this still leaves one of the disk's threads for the next batch's sync.
const READS_AT_ONCE: usize = 1;

/// Proofs that wait for the disk have limits of their own, and so crowd out no others.
pub struct PinnedProofs {
    pub pins: Pins,
    requests: Gate,
    reads: Turns,
}

impl PinnedProofs {
    pub fn new(host: &Host, pins: Pins, requests_at_once: usize) -> Self {
        let requests = Gate::new(requests_at_once, "requests that read the disk");
        Self { pins, requests, reads: Turns::new(host.workers.clone(), Lane::Disk, READS_AT_ONCE) }
    }

    /// Runs another `job` that reads the disk, within the same limits.
    pub async fn in_turn<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let _under_way = self.requests.enter()?;
        Ok(self.reads.run(job).await)
    }

    /// The proof of those `tags` that the disk can prove, and for each tag whether it is one.
    async fn own_share(&self, pin: Arc<Pin>, tags: Vec<Tag>) -> (Option<Proved>, Vec<bool>) {
        let prove = move || {
            let walk = |path| Some((path, pin.prove(&path).ok()?));
            let walks: Vec<_> = tags.iter().map(Tag::path).map(walk).collect();
            let is_proved: Vec<_> = walks.iter().map(Option::is_some).collect();
            let (own, walks): (Vec<Tag>, Vec<_>) =
                tags.into_iter().zip(walks).filter_map(|(tag, walk)| Some((tag, walk?))).unzip();
            let header = pin.published().header();
            match (!own.is_empty()).then(|| checked(header, pin.assets(), &own, walks)).flatten() {
                Some(proved) => (Some(proved), is_proved),
                None => (None, vec![false; is_proved.len()]),
            }
        };
        self.reads.run(prove).await
    }

    /// For another server, so from this one's disk alone.
    pub(super) async fn share(&self, pin: Arc<Pin>, tags: Vec<Tag>) -> Result<Proved, Refusal> {
        let _under_way = self.requests.enter()?;
        let (proved, is_proved) = self.own_share(pin, tags).await;
        proved.filter(|_| !is_proved.contains(&false)).ok_or_else(not_at_hand)
    }
}

/// One proof for `tags` under `pin`'s root, from memory while the batch is recent.
pub async fn prove(prover: &Prover, pin: Arc<Pin>, tags: Vec<Tag>) -> Result<ProofAnswer, Refusal> {
    let header = *pin.published().header();
    if let Ok(recent) = prover.reader.pin(header.batch)
        && let Ok(answer) = super::prove(prover, recent, tags.clone(), Leeway::None).await
    {
        return Ok(answer);
    }
    let _under_way = prover.pinned.requests.enter()?;
    let (own, is_proved) = prover.pinned.own_share(pin.clone(), tags.clone()).await;
    let (mut places, others): (Vec<_>, Vec<_>) = (0..tags.len()).partition(|&it| is_proved[it]);
    let mut shares = Vec::from_iter(own);
    if others.is_empty() {
        return Ok(shares.remove(0).answer);
    }

    let holders = prover.holders.now();
    let mut groups = BTreeMap::<Vec<usize>, Vec<usize>>::new();
    for place in others {
        let slice = pin.slice_to_prove(&tags[place].path());
        let able = (0..holders.len()).filter(|&index| holders[index].holds(slice));
        groups.entry(able.collect()).or_default().push(place);
    }
    let fetch = async |(able, places): (&Vec<usize>, &Vec<usize>)| {
        let tags = places.iter().map(|&place| tags[place]).collect();
        let question = Question { batch: header.batch, at_least: header.batch, tags };
        let in_turn = prover.holders.in_turn(able.iter().map(|&index| &holders[index]));
        match ask_any(prover, &in_turn, &question, header.post_root).await {
            Ok(Share::Proved(proved)) => Ok(proved),
            _ => Err(not_at_hand()),
        }
    };
    shares.extend(try_join_all(Vec::from_iter(groups.iter().map(fetch))).await?);
    places.extend(groups.into_values().flatten());
    let joined = prover.work(places.len(), move || join(&shares, &places)).await;
    joined.map(|proved| proved.answer).ok_or_else(not_at_hand)
}

fn not_at_hand() -> Refusal {
    Refusal::unavailable("the batch is pinned, but that part is being written or repaired")
}
