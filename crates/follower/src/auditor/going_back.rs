//! Replaying batches from before the auditor joined, if its trust file owes them and they lack receipts.
//!
//! That follows the revocation of a stolen key, whose cosignatures are void from some old batch on.
//! New batches must not wait, so a second tree replays the old ones, a part of the slices at a time to
//! spare the memory. It signs nothing. Once every part has reached a header that the accepted ones
//! descend from, the whole is one more stretch, which the [backlog](super::backlog) cosigns.
//!
//! `data/earlier/` has the stretches of the finished parts and wholes, and the tree in a subfolder.

use std::convert::Infallible;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootbook_client::trust_files::TrustFiles;
use rootbook_feed::calls::{Cosigner, uncosigned};
use rootbook_io::{Disk, Host, Lane, Metrics, Retry};
use rootbook_protocol::{BatchNumber, Encoded, Evidence, SignedHeader, SliceRange, Trust};
use rootbook_replica::{
    Accepted, EVIDENCE_FILE, Phase, StoredRecord, add_stretch, ended_stretches,
};
use rootbook_rpc::{CallError, Peer};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::auditor::outbox::Outbox;
use crate::auditor::{backlog, feed_client, follower};
use crate::receipts::{Demand, Runs};

const FOLDER: &str = "earlier";
const MOST_PARTS: usize = 8;
/// The first tree's leaves may take all but a twelfth of the memory, and unlike page cache they do not give way.
const SHARE_BESIDE_LEAVES: u64 = 24;
const LONGEST_PAUSE: Duration = Duration::from_secs(120);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Headers(#[from] backlog::Failure),
    #[error(transparent)]
    Disk(#[from] io::Error),
    #[error("the ledger signed something wrong")]
    Contradicted(Arc<Evidence>),
    #[error("{0}")]
    Hopeless(String),
}

impl Outbox {
    /// Ends when the auditor halts.
    pub async fn go_back_when_needed<R: StoredRecord>(&self) {
        let mut progress = self.progress.clone();
        tokio::select! {
            biased;
            _ = progress.wait_for(|now| now.phase == Phase::Halted) => {}
            never = self.keep_going_back::<R>() => match never {},
        }
    }

    async fn keep_going_back<R: StoredRecord>(&self) -> Infallible {
        let mut trust = self.trust.clone();
        let mut given_up_from = BatchNumber::MAX;
        let mut pauses = Retry::doubling(self.retry_pause().min(LONGEST_PAUSE), LONGEST_PAUSE);
        loop {
            trust.mark_unchanged();
            if let Some(due) = self.due_before_joining()
                && let Err(error) = self.go_back::<R>(due, &mut given_up_from).await
            {
                tracing::warn!(%error, "cannot replay the earlier batches yet");
            }
            // A feed server may learn of an old gap only later.
            tokio::select! {
                biased;
                Ok(()) = trust.changed() => pauses.reset(),
                () = sleep(pauses.next_pause()) => {}
            }
        }
    }

    /// The batch from which receipts may need it, if its present stretch began later.
    fn due_before_joining(&self) -> Option<BatchNumber> {
        let since = self.recent.borrow().back()?.0.since;
        let (trust, key) = (self.trust.borrow(), self.key.public());
        let listed = trust.auditors.iter().find(|it| it.key == key)?;
        // With no such group it was enrolled by an earlier release, or has begun at its first batch.
        listed.needed_from().map(|_| listed.due_from()).filter(|due| *due < since)
    }

    async fn go_back<R: StoredRecord>(
        &self,
        due: BatchNumber,
        given_up_from: &mut BatchNumber,
    ) -> Result<(), Failure> {
        loop {
            let mut stretches = self.stretches().await;
            let Some(&newest) = stretches.last() else { return Ok(()) };
            let Accepted { form, slices, .. } = newest;
            let mut earlier = self.in_folder(|folder| Ok(ended_stretches(folder))).await?;
            earlier.retain(|it| (it.form, it.slices) == (form, slices));
            stretches.extend(&earlier);
            self.earlier.send_replace(earlier);

            let end = newest.since.min(*given_up_from);
            let own = Cosigner { auditor: self.key.public(), form, slices };
            if end <= due {
                return Ok(());
            }
            let Some((server, gaps)) = self.fewest_gaps(own, due..=end - 1).await else {
                return Ok(());
            };
            let gaps = stretches.iter().fold(gaps, outside);
            let slicing = newest.signed.header.slicing;
            let files = TrustFiles::of_member(Trust::clone(&self.trust.borrow()), Vec::new());
            let (demand, roster) = (Demand { files, slicing }, self.transport.roster());
            let gaps = demand.unmet(gaps, &server, &roster, &*self.host.workers).await?;
            let Some((first_gap, last_gap)) = gaps.first().zip(gaps.last()) else {
                return Ok(self.in_folder(|folder| remove_trees(folder, None)).await?);
            };
            let (from, to) = (*first_gap.start(), *last_gap.end());
            let later = stretches.iter().filter(|it| it.batch() > to).min_by_key(|it| it.batch());
            let goal = backlog::ancestor(later.unwrap_or(&newest).signed, &server, to).await?;
            tracing::info!(from = from.0, to = to.0, "it goes back to batches that receipts need");
            let outcome = self.replay_earlier::<R>(slices, from, goal).await;
            if !matches!(outcome, Err(Failure::Disk(_))) {
                self.in_folder(|folder| remove_trees(folder, None)).await?;
            }
            match outcome {
                Ok(since) => {
                    let whole = Accepted { signed: goal, form, slices, since };
                    self.in_folder(move |folder| add_stretch(folder, whole)).await?;
                    tracing::info!(
                        from = since.0,
                        to = to.0,
                        "it has replayed the earlier batches"
                    );
                }
                Err(Failure::Hopeless(cause)) => {
                    tracing::warn!(cause, to = to.0, "it cannot cosign the earlier batches");
                    *given_up_from = *last_gap.start();
                }
                Err(Failure::Contradicted(evidence)) if !self.feed.is_a_thiefs(&evidence) => {
                    // The first tree halts once it finds this.
                    let disk = self.host.disk.clone();
                    let keep = move || disk.replace(EVIDENCE_FILE, &evidence.encode());
                    self.host.workers.run(Lane::Disk, keep).await?;
                    return std::future::pending().await;
                }
                Err(failure) => return Err(failure),
            }
        }
    }

    /// The feed server whose gaps end first, and those. What one holds will reach the store.
    async fn fewest_gaps(
        &self,
        own: Cosigner,
        batches: RangeInclusive<BatchNumber>,
    ) -> Option<(Peer, Runs)> {
        let roster = self.transport.roster();
        let ask = async |server: Peer| {
            let gaps = uncosigned(&server, own, batches.clone()).await.ok()?;
            let is_asked_for = |gap: &RangeInclusive<_>| {
                !gap.is_empty() && batches.contains(gap.start()) && batches.contains(gap.end())
            };
            gaps.iter().all(is_asked_for).then_some((server, gaps))
        };
        let servers = roster.feed_servers().map(|it| self.transport.peer(&it.name));
        let answers = join_all(servers.map(ask)).await.into_iter().flatten();
        answers.min_by_key(|(_, gaps)| gaps.last().map(|gap| *gap.end()))
    }

    /// Replays each part from `from` to `goal`, and gives the batch since which all are unbroken.
    async fn replay_earlier<R: StoredRecord>(
        &self,
        slices: SliceRange,
        from: BatchNumber,
        goal: SignedHeader,
    ) -> Result<BatchNumber, Failure> {
        let finished = self.in_folder(|folder| Ok(ended_stretches(folder))).await?;
        let mut since = BatchNumber::GENESIS;
        for part in parts(slices) {
            let is_it = |it: &&Accepted| {
                (it.signed.header, it.form, it.slices) == (goal.header, R::FORM, part)
            };
            let last = match finished.iter().find(is_it) {
                Some(last) => *last,
                None => self.replay_part::<R>(part, slices, from, goal).await?,
            };
            since = since.max(last.since);
        }
        Ok(since)
    }

    async fn replay_part<R: StoredRecord>(
        &self,
        part: SliceRange,
        whole: SliceRange,
        from: BatchNumber,
        goal: SignedHeader,
    ) -> Result<Accepted, Failure> {
        let name = format!("{}-{part}-to-{}", R::FORM, goal.header.batch);
        let open = move |folder: &dyn Disk| {
            remove_trees(folder, Some(&name))?;
            folder.folder(&name)
        };
        let disk = self.in_folder(open).await?;
        let host = Host { disk, metrics: Metrics::default(), ..self.host.clone() };
        let mut settings = self.settings.clone();
        let [held, all] = [part, whole].map(|range| range.slices().count() as u64);
        let memory_mib = &mut settings.replica.store.memory_mib;
        let share = memory_mib.saturating_mul(held).div_ceil(all);
        *memory_mib = match settings.leaves {
            true => share.min(memory_mib.div_ceil(SHARE_BESIDE_LEAVES)),
            false => share,
        };
        settings.replica.slices = Some(part);
        // Of its own, so that no slow answer about the past turns the first tree from a source.
        let feed = feed_client(&host, &self.transport, &self.trust, &settings);
        let follower = follower::<R>(host, feed, &settings).owing_from(async move { Some(from) });

        let (stop, mut progress) = (CancellationToken::new(), follower.progress());
        let mut reached = None;
        let note = |accepted: Accepted| {
            if accepted.batch() >= goal.header.batch {
                reached.get_or_insert(accepted);
                stop.cancel();
            }
        };
        let halting = async {
            let halted = progress.wait_for(|now| now.phase == Phase::Halted);
            let _or_it_has_stopped = stop.run_until_cancelled(halted).await;
            stop.cancel();
        };
        tokio::join!(Box::pin(follower.run(note, stop.clone())), halting);

        let ended = progress.borrow().clone();
        let last = match (reached, ended.evidence) {
            (Some(last), _) if last.batch() == goal.header.batch => last,
            (Some(_), _) => return Err(Failure::Hopeless("they are no longer kept".into())),
            (None, Some(evidence)) => return Err(Failure::Contradicted(evidence)),
            (None, None) => return Err(Failure::Hopeless(ended.detail.unwrap_or_default())),
        };
        if last.signed.header != goal.header {
            let fork = Evidence::Fork(Box::new([goal, last.signed]));
            return Err(Failure::Contradicted(fork.into()));
        }
        self.in_folder(move |folder| add_stretch(folder, last)).await?;
        Ok(last)
    }

    async fn in_folder<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.host.disk.clone();
        self.host.workers.run(Lane::Disk, move || call(&*disk.folder(FOLDER)?)).await
    }
}

/// What is left of `runs` without the batches of `stretch`, which the backlog can cosign already.
fn outside(runs: Runs, stretch: &Accepted) -> Runs {
    let split = |run: RangeInclusive<BatchNumber>| {
        let (first, last) = run.into_inner();
        let before = (first < stretch.since).then(|| first..=last.min(stretch.since - 1));
        let after = (stretch.batch() < last).then(|| first.max(stretch.batch() + 1)..=last);
        before.into_iter().chain(after)
    };
    runs.into_iter().flat_map(split).collect()
}

fn parts(whole: SliceRange) -> impl Iterator<Item = SliceRange> {
    let size = whole.slices().count().div_ceil(MOST_PARTS);
    whole.slices().step_by(size).map(move |first| {
        let last = whole.last().min(first + size - 1);
        SliceRange::new(first as u8, last as u8).expect("a part has a slice")
    })
}

fn remove_trees(folder: &dyn Disk, except: Option<&str>) -> io::Result<()> {
    for name in folder.list_folders()?.into_iter().filter(|it| Some(it.as_str()) != except) {
        let tree = folder.folder(&name)?;
        tree.list()?.iter().try_for_each(|file| tree.remove(file))?;
        remove_trees(&*tree, None)?;
        folder.remove_folder(&name)?;
    }
    Ok(())
}
