//! Asks the feed servers how far an auditor has cosigned, so that no batch falls between it and the next.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use rootbook_client::folder::polling;
use rootbook_client::trust_files::TrustFiles;
use rootbook_feed::calls::{Cosigner, cosignatures_of, uncosigned, uncosigned_from};
use rootbook_io::Retry;
use rootbook_protocol::{Auditor, BatchNumber, Form, PROVABLE_ROOTS, PublicKey, SliceRange, Trust};
use rootbook_rpc::{Member, NodeStatus, Peer, Role, Roster, Route, StatusCode};

use super::seats;
use crate::Control;

pub(super) const COSIGNING_PATIENCE: Duration = Duration::from_secs(5);
pub(super) const NEWEST_PATIENCE: Duration = Duration::from_secs(3);

impl Control {
    /// The last batch that those whom `trust` ends at `newest` have cosigned, if another auditor takes
    /// over from them. Later ones closed while they were shut out, and only the successor can cosign those.
    ///
    /// It is never before `least`, the newest when they were still admitted. Up to there they may have
    /// cosigned another history, which the exchange's servers would not show.
    pub(super) async fn last_delivered(
        &self,
        trust: &Trust,
        names: &Roster,
        least: BatchNumber,
        newest: BatchNumber,
    ) -> Result<Option<BatchNumber>> {
        if trust.auditors.iter().all(|it| it.first_batch() != Some(seats::next(newest))) {
            return Ok(Some(newest));
        }
        let node_of = |key: PublicKey| names.admit(&key.0).map(|node| node.name);
        let going = Vec::from_iter(ending_at(trust, newest).filter_map(|it| node_of(it.key)));
        let mut servers = self.feed_peers()?;
        for batch in (least.0..=newest.0).rev().map(BatchNumber) {
            let held = join_all(servers.iter().map(|server| cosignatures_of(server, batch))).await;
            let mut answered = held.iter().map(Result::is_ok);
            // One that is silent would cost its time-out for each batch.
            servers.retain(|_| answered.next() == Some(true));
            let cosigners =
                held.into_iter().flatten().flatten().filter_map(|one| node_of(one.auditor));
            let cosigners = Vec::from_iter(cosigners);
            if going.iter().all(|node| cosigners.contains(node)) {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// The last batch that those whom `trust` ends at `end` have cosigned, if that is an earlier one,
    /// and the batches between could never get a receipt.
    pub(super) async fn stopped_short(
        &self,
        trust: &Trust,
        names: &Roster,
        end: BatchNumber,
    ) -> Result<Option<BatchNumber>> {
        let servers = self.feed_peers()?;
        let going = Vec::from_iter(ending_at(trust, end));
        let node_of = |it: &Auditor| names.admit(&it.key.0).map(|node| node.name);
        let mut next_by_node = BTreeMap::new();
        for auditor in &going {
            let next = self.next_of(&servers, auditor, names, end).await?;
            let of_node = next_by_node.entry(node_of(auditor)).or_default();
            *of_node = next.max(*of_node);
        }
        let next = next_by_node.into_values().min().flatten();
        let is_delivered = self.last_delivered(trust, names, end, end).await?.is_some();
        // After a run that was cut short.
        let roster = self.roster()?;
        let is_shut_out = going.iter().all(|it| roster.admit(&it.key.0).is_none());
        if next > Some(end)
            || end == BatchNumber::GENESIS
            || is_delivered && (next.is_none() || is_shut_out)
        {
            return Ok(None);
        }
        // Its other keys stand in for it, but not its other parts.
        let all = self.slicing()?.all();
        let stands_in = |other: &Auditor| {
            going.iter().all(|it| {
                let [own, others] = [it, other].map(|it| slices_of(it, names).unwrap_or(all));
                let overlaps = own.contains(others.last()) || others.contains(own.last());
                it.key != other.key && (it.name != other.name || overlaps)
            })
        };
        let mut missed = vec![end];
        if let Some(next) = next.filter(|next| *next > BatchNumber::GENESIS) {
            // One that never began would have joined at some later batch.
            let cosigners = cosigners_of(&servers, next - 1).await;
            missed.extend(going.iter().any(|it| cosigners.contains(&it.key)).then_some(next));
        }
        if let Some(next) = next {
            // An earlier revocation may have counted on it to catch up.
            let owed = next.max(seats::next(BatchNumber::GENESIS))..end;
            let is_due = |batch| going.iter().any(|it| it.due_from() <= batch);
            missed.extend(
                seats::ends(trust).into_iter().filter(|it| owed.contains(it) && is_due(*it)),
            );
        }
        let others = Vec::from_iter(trust.auditors.iter().filter(|it| stands_in(it)));
        for batch in missed {
            if !self.will_have_receipt(&servers, (trust, &others), names, batch..=end).await? {
                let next =
                    next.context("no feed server says how far it has cosigned: give --last-batch")?;
                return Ok(Some(next.saturating_sub(1)));
            }
        }
        Ok(None)
    }

    /// Whether enough of `others` have cosigned the first of `batches`, or have yet to come to it.
    async fn will_have_receipt(
        &self,
        servers: &[Peer],
        (trust, others): (&Trust, &[&Auditor]),
        names: &Roster,
        batches: RangeInclusive<BatchNumber>,
    ) -> Result<bool> {
        let (batch, end) = batches.into_inner();
        let serving = Vec::from_iter(
            others.iter().filter(|it| it.last_batch.is_none() && it.counts_at(batch)),
        );
        let nexts =
            try_join_all(serving.iter().map(|it| self.next_of(servers, it, names, end))).await?;
        let behind = serving.iter().zip(nexts).filter(|(_, next)| *next <= Some(batch));
        let mut expected = Vec::from_iter(behind.map(|(it, _)| it.key));
        // Asked second, so that one which cosigns meanwhile is found.
        expected.extend(cosigners_of(servers, batch).await);
        expected.retain(|key| others.iter().any(|it| it.key == *key && it.counts_at(batch)));
        let mut files = TrustFiles::of_member(self.trust()?, Vec::new()).reaching(batch);
        files.push(trust.clone());
        let counts = |it: &Auditor| it.counts_at(batch) && expected.contains(&it.key);
        Ok(files.iter().any(|file| file.can_be_met_by(counts)))
    }

    /// Where a new node of the auditor `name` must begin: where receipts have stopped, or where an
    /// auditor that it may have to stand in for has left off, or else at the newest batch. `None` if
    /// the ledger does not run, and then it is spared no batch.
    ///
    /// A newcomer that could count from `earliest` also owes what revocations since have left undone.
    pub(super) async fn first_due_of(
        &self,
        name: &str,
        earliest: Option<BatchNumber>,
    ) -> Result<Option<BatchNumber>> {
        let (trust, names) = (self.trust()?, self.roster()?);
        let serving = trust.auditors.iter().filter(|it| it.last_batch.is_none());
        // An earlier batch would do no harm, so this need not wait for a ledger that has yet to start.
        let nodes = self.transport()?.peers(Role::Ledger);
        let Some(end) = join_all(nodes.iter().map(batch_of)).await.into_iter().flatten().max()
        else {
            return Ok(None);
        };
        let servers = self.feed_peers()?;
        let mut first = end.min(self.first_without_receipt(&servers, earliest, end).await?);
        for auditor in Vec::from_iter(serving.filter(|it| it.name == name || trust.needs(&it.name)))
        {
            let next = self.next_of(&servers, auditor, &names, end).await?.unwrap_or(end);
            let cosigners = cosigners_of(&servers, next.saturating_sub(1)).await;
            if cosigners.contains(&auditor.key) {
                first = first.min(next);
            }
        }
        Ok(Some(first))
    }

    /// Looks where receipts can be missing: in a run up to `end`, just after a revoked key's last
    /// batch, and from `earliest` on in a run up to that batch. A batch of which no server tells counts
    /// as one without.
    async fn first_without_receipt(
        &self,
        servers: &[Peer],
        earliest: Option<BatchNumber>,
        end: BatchNumber,
    ) -> Result<BatchNumber> {
        let (trust, names, all) = (&self.trust()?, &self.roster()?, self.slicing()?.all());
        let expected = &Vec::from_iter(trust.auditors.iter().map(|it| Cosigner {
            auditor: it.key,
            form: it.form,
            slices: slices_of(it, names).unwrap_or(all),
        }));
        // One that is silent would cost its time-out for each batch.
        let heads = join_all(servers.iter().map(batch_of)).await;
        let heard =
            &Vec::from_iter(servers.iter().zip(heads).filter_map(|(it, at)| Some((it, at?))));
        let is_settled = |batch: BatchNumber| async move {
            let ask = async |&(server, head): &(&Peer, BatchNumber)| {
                match cosignatures_of(server, batch).await {
                    Ok(held) => Some(Vec::from_iter(held.iter().map(Cosigner::of))),
                    Err(error) if error.status() == Some(StatusCode::GONE) => None,
                    // That takes the store, but a server remembers the gaps among the newest batches.
                    Err(_) if batch <= head && end.saturating_since(batch) < PROVABLE_ROOTS / 2 => {
                        Some(with_no_gap_at(server, expected, batch).await)
                    }
                    Err(_) => Some(Vec::new()),
                }
            };
            let answers = join_all(heard.iter().map(ask)).await;
            let Some(held) = Option::<Vec<_>>::from_iter(answers) else { return true };
            let held = held.concat();
            let has_cosigned = |name: &str, slice| {
                let mut keys =
                    trust.auditors.iter().filter(|it| it.name == name && it.counts_at(batch));
                keys.any(|it| {
                    held.iter().any(|one| one.auditor == it.key && one.slices.contains(slice))
                })
            };
            let counts = |it: &Auditor| {
                it.counts_at(batch) && all.slices().all(|slice| has_cosigned(&it.name, slice))
            };
            let files = TrustFiles::of_member(trust.clone(), Vec::new()).reaching(batch);
            files.iter().chain([trust]).any(|file| file.can_be_met_by(counts))
        };
        let mut first = after_the_last(BatchNumber::GENESIS..=end, is_settled).await;
        for batch in seats::ends(trust).into_iter().map(seats::next) {
            if batch < first && !is_settled(batch).await {
                first = batch;
            }
        }
        if let Some(earliest) = earliest.map(|it| it.max(seats::next(BatchNumber::GENESIS))) {
            for &last in seats::ends(trust).range(earliest..) {
                if last < first && !is_settled(last).await {
                    first = after_the_last(earliest..=last, is_settled).await;
                }
            }
        }
        Ok(first)
    }

    /// Where the run of batches up to `end` that lack its cosignature begins, if any server says.
    async fn next_of(
        &self,
        servers: &[Peer],
        auditor: &Auditor,
        names: &Roster,
        end: BatchNumber,
    ) -> Result<Option<BatchNumber>> {
        let slices = slices_of(auditor, names).unwrap_or(self.slicing()?.all());
        // An open auditor may also run blind.
        let ask = async |server: &Peer, form| {
            // One that has yet to see that batch knows of no gap there.
            let last = end.min(batch_of(server).await?);
            let cosigner = Cosigner { auditor: auditor.key, form, slices };
            let next = uncosigned_from(server, cosigner, BatchNumber::GENESIS..=last).await;
            Some((next.ok()?, server.clone()))
        };
        let asked = servers.iter().flat_map(|it| [ask(it, Form::Open), ask(it, Form::Blind)]);
        let (nexts, mut heard): (Vec<_>, Vec<_>) =
            join_all(asked).await.into_iter().flatten().unzip();
        heard.dedup_by(|one, other| one.name() == other.name());
        let Some(next) = nexts.into_iter().max() else { return Ok(None) };
        // It may split its slices among processes in a way that no roster shows.
        let heard = &heard;
        let has_cosigned =
            |batch| async move { cosigners_of(heard, batch).await.contains(&auditor.key) };
        Ok(Some(after_the_last(next..=end, has_cosigned).await))
    }

    /// As far as any feed server tells. It is enough to ask about the first and the last batch that it
    /// can have cosigned, since an auditor goes in order.
    pub(super) async fn has_cosigned_after(
        &self,
        auditor: &Auditor,
        end: BatchNumber,
    ) -> Result<bool> {
        let mut servers = self.feed_peers()?;
        let heads = join_all(servers.iter().map(batch_of)).await;
        let mut is_heard = heads.iter().map(Option::is_some);
        servers.retain(|_| is_heard.next() == Some(true));
        let Some(head) = heads.into_iter().flatten().max().filter(|head| *head > end) else {
            return Ok(false);
        };
        let next = self.next_of(&servers, auditor, &self.roster()?, head).await?;
        let last = next.map(|next| next.saturating_sub(1)).filter(|last| *last > end);
        for batch in last.into_iter().chain([seats::next(end)]) {
            if cosigners_of(&servers, batch).await.contains(&auditor.key) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `status` has one row for both of an auditor's keys, and the one that stays cosigns no batch from
    /// before it joined.
    pub(super) async fn until_other_key_cosigns(
        &self,
        going: Option<PublicKey>,
        batch: BatchNumber,
    ) -> Result<()> {
        let roster = self.roster()?;
        let Some(Member { name, key, .. }) = going.and_then(|key| roster.admit(&key.0)) else {
            return Ok(());
        };
        let Some(staying) = roster.without_keys(&[key]).named(&name).map(|it| PublicKey(it.key))
        else {
            return Ok(());
        };
        let servers = self.feed_peers()?;
        let mut retry = Retry::every(polling::PERIOD).within(COSIGNING_PATIENCE);
        loop {
            if cosigners_of(&servers, batch).await.contains(&staying) {
                return Ok(());
            }
            ensure!(
                retry.again().await,
                "the other key of {name} has not cosigned batch {batch}: start its node, and run this \
                 again once that has caught up. If this key has leaked, give --stolen --last-batch"
            );
        }
    }

    fn feed_peers(&self) -> Result<Vec<Peer>> {
        let transport = self.transport()?;
        Ok(transport.roster().feed_servers().map(|it| transport.peer(&it.name)).collect())
    }
}

async fn with_no_gap_at(
    server: &Peer,
    cosigners: &[Cosigner],
    batch: BatchNumber,
) -> Vec<Cosigner> {
    let ask = async |&cosigner: &Cosigner| {
        uncosigned(server, cosigner, batch..=batch).await.ok()?.is_empty().then_some(cosigner)
    };
    join_all(cosigners.iter().map(ask)).await.into_iter().flatten().collect()
}

/// The batch after the last of `batches` that is found to pass `test`, or else their first.
async fn after_the_last<F: Future<Output = bool>>(
    batches: RangeInclusive<BatchNumber>,
    test: impl Fn(BatchNumber) -> F,
) -> BatchNumber {
    let (mut least, mut most) = (*batches.start(), seats::next(*batches.end()));
    // From the end, since an auditor may have joined long after the first.
    let mut step = 1u64;
    while least < most {
        let batch = most - step.min((most - least).div_ceil(2));
        match test(batch).await {
            true => least = batch + 1,
            false => most = batch,
        }
        step *= 2;
    }
    least
}

async fn batch_of(node: &Peer) -> Option<BatchNumber> {
    node.get(Route::Status.path()).timeout(NEWEST_PATIENCE).json::<NodeStatus>().await.ok()?.batch
}

fn slices_of(auditor: &Auditor, names: &Roster) -> Option<SliceRange> {
    names.admit(&auditor.key.0)?.slices()
}

fn ending_at(trust: &Trust, end: BatchNumber) -> impl Iterator<Item = &Auditor> {
    trust.auditors.iter().filter(move |it| it.last_batch == Some(end) && it.counts_at(end))
}

async fn cosigners_of(servers: &[Peer], batch: BatchNumber) -> Vec<PublicKey> {
    let held = join_all(servers.iter().map(|server| cosignatures_of(server, batch))).await;
    held.into_iter().flatten().flatten().map(|one| one.auditor).collect()
}
