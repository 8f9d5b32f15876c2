//! Proofs under the latest roots, joined from the shares of whoever holds each slice.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use rootbook_protocol::{Amount, BatchNumber, Proof, ProofAnswer, Root, Tag};
use rootbook_replica::Pinned;
use rootbook_rpc::{Refusal, StatusCode};
use tokio::time::sleep;

use super::holders::Holder;
use super::share::{Question, Share};
use crate::prover::proving::Proved;
use crate::prover::server::Prover;

/// How far back an answer may go when holders do not have the batch that this server would use.
#[derive(Clone, Copy)]
pub enum Leeway {
    /// The user named the batch.
    None,
    /// Holders are waited for until they reach this batch. Failing that, any is better than none.
    BackTo(BatchNumber),
}

impl Leeway {
    /// Only a batch that the user named can be too old.
    fn refuse(self, refusal: Refusal) -> Refusal {
        match self {
            Self::None => refusal,
            Self::BackTo(_) if refusal.status == StatusCode::GONE => {
                Refusal::unavailable("the root left the window while it was being proved")
            }
            Self::BackTo(_) => Refusal::unavailable(refusal.message),
        }
    }
}

/// One proof for `tags` under one root: `pinned`'s, or within `leeway` an earlier one.
pub async fn prove(
    prover: &Prover,
    mut pinned: Pinned,
    tags: Vec<Tag>,
    leeway: Leeway,
) -> Result<ProofAnswer, Refusal> {
    if tags.iter().all(|tag| prover.holds(&pinned, tag)) {
        let proved = prover.prove(pinned, tags).await;
        return proved.map(|proved| proved.answer).map_err(|refusal| leeway.refuse(refusal));
    }
    // Boxed, so that requests which stay here do not carry its state.
    Box::pin(async {
        // Each turn is at an earlier batch than the last, so the window bounds their number.
        loop {
            let batch = pinned.published().batch();
            let at_least = match leeway {
                Leeway::None => batch,
                Leeway::BackTo(oldest) => oldest.min(batch),
            };
            let whole = Question { batch, at_least, tags: tags.clone() };
            match (gather(prover, &pinned, whole).await, leeway) {
                (Ok(Share::Proved(proved)), _) => return Ok(proved.answer),
                (Ok(Share::Behind { newest }), Leeway::BackTo(_))
                    if let Ok(earlier) = prover.reader.pin(newest) =>
                {
                    pinned = earlier;
                }
                (Ok(Share::Behind { newest }), _) => {
                    let message = format!("the servers for that key range are at batch {newest}");
                    return Err(Refusal::unavailable(message));
                }
                (Err(refusal), _) => return Err(leeway.refuse(refusal)),
            }
        }
    })
    .await
}

/// Asks for every share at once, and joins them if all are under `pinned`'s root.
async fn gather(prover: &Prover, pinned: &Pinned, whole: Question) -> Result<Share, Refusal> {
    let (holders, root) = (prover.holders.now(), pinned.published().header().post_root);
    // The tags' places in the request, by the holders that can prove them. `None` is this server.
    let mut groups = BTreeMap::<Option<Vec<usize>>, Vec<usize>>::new();
    for (place, tag) in whole.tags.iter().enumerate() {
        let able = (!prover.holds(pinned, tag)).then(|| {
            let slice = pinned.slice_to_prove(&tag.path());
            (0..holders.len()).filter(|&index| holders[index].holds(slice)).collect()
        });
        groups.entry(able).or_default().push(place);
    }
    let fetch = async |(able, places): (&Option<Vec<usize>>, &Vec<usize>)| {
        let tags = places.iter().map(|&place| whole.tags[place]).collect();
        let Some(able) = able else {
            return prover.prove(pinned.clone(), tags).await.map(Share::Proved);
        };
        let in_turn = prover.holders.in_turn(able.iter().map(|&index| &holders[index]));
        ask_any(prover, &in_turn, &Question { tags, ..whole }, root).await
    };
    let mut shares = Vec::new();
    let mut behind = None::<BatchNumber>;
    for share in try_join_all(Vec::from_iter(groups.iter().map(fetch))).await? {
        match share {
            Share::Proved(proved) => shares.push(proved),
            Share::Behind { newest } => behind = Some(behind.map_or(newest, |it| it.min(newest))),
        }
    }
    if let Some(newest) = behind {
        return Ok(Share::Behind { newest });
    }
    if shares.len() == 1 {
        return Ok(Share::Proved(shares.remove(0)));
    }
    let places: Vec<_> = groups.into_values().flatten().collect();
    let joined = prover.work(places.len(), move || join(&shares, &places)).await;
    joined.map(Share::Proved).ok_or_else(|| Refusal::unavailable("the joined proof is damaged"))
}

/// Asks one holder, and the next as soon as that one has failed or is slow. One that lags is believed
/// only when all the others have answered or fallen silent.
async fn ask_any(
    prover: &Prover,
    holders: &[&Holder],
    question: &Question,
    root: Root,
) -> Result<Share, Refusal> {
    let hedge = Duration::from_millis(prover.holders.settings.hedge_ms);
    let (mut unasked, mut asked) = (holders.iter(), FuturesUnordered::new());
    let mut furthest = None;
    let mut refusal = Refusal::unavailable("no proof server holds that key range");
    loop {
        let next = unasked.next();
        asked.extend(next.map(|&holder| {
            let share = holder.ask(question);
            let checked = share.and_then(move |share| checked(prover, share, question, root));
            async move { (holder, checked.await) }
        }));
        tokio::select! {
            biased;
            answer = asked.next() => match answer {
                None => break,
                Some((holder, Ok(Share::Behind { newest }))) if newest < question.at_least => {
                    holder.lagged(newest);
                    furthest = furthest.max(Some(newest));
                }
                Some((holder, Ok(share))) => {
                    holder.served(share.batch());
                    return Ok(share);
                }
                // That one is ahead of this server, so the batch has left the latest roots.
                Some((_, Err(gone))) if gone.status == StatusCode::GONE => refusal = gone,
                Some((holder, Err(failure))) => {
                    holder.failed(&failure);
                    if refusal.status != StatusCode::GONE {
                        // The cause names members and addresses, which are not for users.
                        refusal = Refusal::unavailable("no server for that key range answers");
                    }
                }
            },
            () = sleep(hedge), if next.is_some() => next.into_iter().for_each(|it| it.was_slow()),
        }
    }
    furthest.map(|newest| Share::Behind { newest }).ok_or(refusal)
}

async fn checked(
    prover: &Prover,
    share: Share,
    question: &Question,
    root: Root,
) -> Result<Share, Refusal> {
    let batch = question.batch;
    let check = move || {
        let holds = match &share {
            Share::Proved(proved) => proved.answer.batch == batch && proved.holds_under(&root),
            Share::Behind { newest } => *newest < batch,
        };
        holds.then_some(share).ok_or_else(|| Refusal::unavailable("its share does not verify"))
    };
    prover.work(question.tags.len(), check).await
}

/// `places` has the place in the user's request of each of the shares' entries in turn. The result
/// is checked as the user will check it.
fn join(shares: &[Proved], places: &[usize]) -> Option<Proved> {
    let ProofAnswer { batch, root, .. } = shares[0].answer;
    let (mut walks, mut rows) = (Vec::new(), Vec::new());
    for Proved { answer, entries } in shares {
        let paths: Vec<_> = entries.iter().map(|(tag, _)| tag.path()).collect();
        walks.extend(answer.proof.split(&root, &paths).ok()?);
        rows.extend(entries.iter().copied().zip(answer.balances.iter().copied()));
    }
    let in_order: BTreeMap<_, _> = places.iter().zip(rows).collect();
    let (entries, balances): (Vec<_>, Vec<Amount>) = in_order.into_values().unzip();
    let answer = ProofAnswer { batch, root, stale: true, balances, proof: Proof::join(&walks) };
    Some(Proved { answer, entries }).filter(|proved| proved.holds_under(&root))
}
