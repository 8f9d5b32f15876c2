//! Proofs under pinned batches that have left the latest roots.
//!
//! What this server's disk cannot prove, it asks of the other holders: slices outside its key
//! range, slices that it has yet to write, and walks that run into damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use rootbook_history::Pin;
use rootbook_protocol::{ProofAnswer, Tag};
use rootbook_rpc::Refusal;

use super::recent::{self, Leeway, ask_any, join};
use super::share::{Question, Share};
use crate::prover::disk_proofs::not_written;
use crate::prover::server::Prover;

/// One proof for `tags` under `pin`'s root, from memory while the batch is recent.
pub async fn prove(prover: &Prover, pin: Arc<Pin>, tags: Vec<Tag>) -> Result<ProofAnswer, Refusal> {
    let header = *pin.published().header();
    if let Ok(recent) = prover.reader.pin(header.batch)
        && let Ok(answer) = recent::prove(prover, recent, tags.clone(), Leeway::None).await
    {
        return Ok(answer);
    }
    let _under_way = prover.disk_proofs.requests.enter()?;
    let (own, is_proved) = prover.disk_proofs.own_share(pin.clone(), tags.clone()).await;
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
            _ => Err(not_written()),
        }
    };
    shares.extend(try_join_all(Vec::from_iter(groups.iter().map(fetch))).await?);
    places.extend(groups.into_values().flatten());
    let joined = prover.work(places.len(), move || join(&shares, &places)).await;
    joined.map(|proved| proved.answer).ok_or_else(not_written)
}
