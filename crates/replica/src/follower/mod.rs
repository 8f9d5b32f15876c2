//! The loop of every auditor and proof server: fetch, check, apply, compare.

pub mod accepted_log;
mod blinders;
mod bursts;
mod files;
mod outlet;
mod pending;
mod progress;
mod relayed;
mod salvage;
mod short;
mod sums;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use rootbook_engine::LeafSettings;
use rootbook_feed::{Ages, Batch, FeedClient, FeedError};
use rootbook_io::trace::Stage;
use rootbook_io::{Host, Lane, reached};
use rootbook_protocol::{
    BatchNumber, Encoded, Evidence, Finding, Form, OpenRecord, SignedHeader, SliceRange, TrustError,
};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use accepted_log::MAX_GROUP;
pub use accepted_log::{
    ACCEPTED_FILE, Accepted, check as check_accepted_log, read as read_accepted_log,
    read_with_spare,
};
use bursts::Bursts;
pub use files::{EVIDENCE_FILE, OWNER_FILE, check_owner_and_blinders};
use files::{Files, RetryingDisk};
pub use outlet::AcceptedBatches;
use outlet::Outlet;
use pending::{Pending, Replayed};
pub use progress::{NewestTotals, Phase, Progress};
use relayed::KeptHeader;
pub use relayed::founded;
use short::ShortSlices;
pub use sums::BatchTotals;
pub use sums::{accepted_sums, check_sums};

use crate::batch_info::BatchInfo;
use crate::dispute::confirm;
use crate::refit::only_crowded;
use crate::replay::Mismatch;
use crate::restore::{Duty, Goal, SavedBatches, Sources};
use crate::slice::Slice;
use crate::totals::{RunningSum, StoredRecord};
use crate::{Reader, Replica, RestoreError, Settings};

/// Each may hold megabytes.
const MOST_UNREAD_TOTALS: usize = 128;

/// How long each write may delay the report of a halt.
const DISK_WAIT: Duration = Duration::from_secs(2);

/// An auditor that gets no batch for this long has caught up as far as it can.
const QUIET: Duration = Duration::from_secs(3);

const LOOK_PAUSE: Duration = Duration::from_secs(60);

/// Keeps a replica at the ledger's head, and runs its upkeep.
pub struct Follower<R = OpenRecord> {
    replica: Replica<R>,
    feed: FeedClient,
    progress: watch::Sender<Progress>,
    totals: watch::Sender<Option<NewestTotals>>,
    accepted_totals: Option<mpsc::Sender<BatchTotals>>,
    outlet: Option<Outlet>,
    saved: Option<SavedBatches>,
    ages: Ages,
    /// Whether the sources have said that the next batch is no longer kept.
    is_outdated: bool,
    /// When a proof server next asks how far behind it is.
    next_look: Instant,
    /// Only an auditor has one.
    kept_header: Option<KeptHeader>,
    accusations: Option<mpsc::Receiver<Evidence>>,
    owed_from: Option<Shared<BoxFuture<'static, Option<BatchNumber>>>>,
    short_slices: ShortSlices,
    running_sum: RunningSum,
    bursts: Bursts,
}

/// Why the loop stopped taking batches.
enum Stop {
    Damaged,
    /// The next batch is no longer kept, or the head is too far to replay to.
    Gone,
    /// A short slice failed, and no source gave the plain one.
    Unexpanded,
    Contradicted(Box<Evidence>),
    Mismatched(Batch, Vec<(usize, Mismatch)>),
}

impl From<Box<Evidence>> for RestoreError {
    fn from(evidence: Box<Evidence>) -> Self {
        Self::Contradicted(evidence)
    }
}

impl<R: StoredRecord> Follower<R> {
    pub fn new(host: Host, feed: FeedClient, settings: Settings) -> Self {
        let start = Progress {
            phase: Phase::Joining,
            accepted: None,
            has_read_accepted_log: false,
            detail: None,
            evidence: None,
        };
        let ages = Ages::new(&host);
        let (replica, progress) = (Replica::new(host, settings), watch::Sender::new(start));
        let (totals, is_outdated, kept_header, short_slices) = Default::default();
        let next_look = Instant::now();
        Self {
            replica,
            feed,
            progress,
            totals,
            accepted_totals: None,
            outlet: None,
            saved: None,
            ages,
            is_outdated,
            next_look,
            kept_header,
            accusations: None,
            owed_from: None,
            short_slices,
            running_sum: RunningSum::default(),
            bursts: Bursts::default(),
        }
    }

    /// For one that vouches for what it accepts. It refuses another member's folder, and halts on a
    /// relay's evidence, or on a head that differs from its `kept` header.
    pub fn auditing(self, kept: KeptHeader) -> Self {
        self.replica.upkeep.compact_by_time();
        Self { kept_header: Some(kept), ..self }
    }

    /// For one that proves nothing: it holds slices as leaves where they fit, and then asks for no
    /// short slices.
    pub fn keeping_leaves(mut self, settings: Option<LeafSettings>) -> Self {
        self.replica.leaf_settings = settings;
        self
    }

    /// Has it ask for slices in their short form, which saves bytes on a long link.
    pub fn with_short_slices(self, are_wanted: bool) -> Self {
        Self { short_slices: ShortSlices::new(are_wanted), ..self }
    }

    /// Has a restore take what it can from the node's own copies of its [batches](Self::accepted_batches).
    pub fn restoring_from(self, saved: SavedBatches) -> Self {
        Self { saved: Some(saved), ..self }
    }

    /// If it has accepted nothing yet, it joins no later than that batch. It first says that it is
    /// empty, since a restarted ledger may give no answer until it has heard so.
    pub fn owing_from(
        self,
        owed_from: impl Future<Output = Option<BatchNumber>> + Send + 'static,
    ) -> Self {
        Self { owed_from: Some(owed_from.boxed().shared()), ..self }
    }

    pub fn reader(&self) -> Reader<R> {
        self.replica.reader()
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Stays `None` unless this follower holds every slice in the open form.
    pub fn totals(&self) -> watch::Receiver<Option<NewestTotals>> {
        self.totals.subscribe()
    }

    /// Those of each batch from now on, once it is accepted. Replay waits for a reader that is far behind.
    pub fn accepted_totals(&mut self) -> mpsc::Receiver<BatchTotals> {
        let (sender, receiver) = mpsc::channel(MOST_UNREAD_TOTALS);
        self.accepted_totals = Some(sender);
        receiver
    }

    /// Each open batch from now on, once it is accepted. Replay never waits for their reader.
    pub fn accepted_batches(&mut self) -> AcceptedBatches {
        let (outlet, batches) = Outlet::new();
        self.outlet = Some(outlet);
        batches
    }

    /// It halts at once on what is sent here, which must be [`founded`].
    pub fn accusations(&mut self) -> mpsc::Sender<Evidence> {
        let (sender, receiver) = mpsc::channel(1);
        self.accusations = Some(receiver);
        sender
    }

    /// Follows until `shutdown`, and waits for it if it halts.
    ///
    /// `on_accepted` must not block. It hears first of the last hundred or so batches that earlier
    /// runs accepted, then of each new one as soon as its header is durable.
    pub async fn run(
        mut self,
        on_accepted: impl FnMut(Accepted) + Send,
        shutdown: CancellationToken,
    ) {
        let upkeep = self.replica.upkeep(None, shutdown.clone());
        tokio::join!(upkeep, shutdown.run_until_cancelled(self.follow_until_halted(on_accepted)));
    }

    async fn follow_until_halted(&mut self, mut on_accepted: impl FnMut(Accepted) + Send) {
        let (host, pause) = (self.replica.host.clone(), self.replica.settings.retry());
        let disk = RetryingDisk { host, pause, progress: self.progress.clone() };
        let old_evidence = disk.evidence().await;
        let mut files = Files::open(disk.clone()).await;
        reached!("start: the follower's accepted log is read");
        if let Some(last) = files.last()
            && self.feed.keyring().check(&last.signed) == Err(TrustError::OtherLedger)
        {
            return self.halt("its data folder belongs to another ledger".into(), None);
        }
        if let Some(owner) = files.owner().await
            && owner != self.feed.member()
            && self.kept_header.is_some()
        {
            let detail = format!("its data folder is a copy of {owner}'s: give it an empty one");
            return self.halt(detail, None);
        }
        for accepted in files.accepted() {
            // A fork among these would show again when the restore compares its chain.
            let _ = self.feed.remember(&accepted.signed);
        }
        // Before any write, so that a node on a full disk can say where it is and what it awaits.
        self.progress.send_modify(|progress| {
            progress.accepted = files.last().map(|last| last.signed);
            progress.has_read_accepted_log = true;
        });
        if let Some(bytes) = &old_evidence {
            self.halt_on_file(bytes).await;
        }
        files.make_durable().await;
        files.set_owner(self.feed.member()).await;
        files.accepted().into_iter().for_each(&mut on_accepted);
        self.replica.host.metrics.start().lap("headers");
        if old_evidence.is_some() {
            return self.restore_while_halted(&files).await;
        }

        let mut accusations = self.accusations.take();
        loop {
            let accused = OptionFuture::from(accusations.as_mut().map(mpsc::Receiver::recv));
            let relayed = OptionFuture::from(self.kept_header.map(|kept| {
                let (host, feed) = (self.replica.host.clone(), self.feed.clone());
                relayed::fault(host, feed, self.progress(), kept)
            }));
            let ended = tokio::select! {
                biased;
                Some(Some(evidence)) = accused => Ok(Err(Box::new(evidence).into())),
                Some(evidence) = relayed => Ok(Err(Box::new(evidence).into())),
                bytes = disk.evidence_arrives(self.replica.settings.upkeep_pause()) => Err(bytes),
                ended = self.restore_and_follow(&mut files, &mut on_accepted) => Ok(ended),
            };
            let ended = match ended {
                Ok(ended) => ended,
                Err(bytes) => return self.halt_on_file(&bytes).await,
            };
            match ended {
                Ok(phase) => self.enter(phase),
                Err(error @ (RestoreError::Unfit { .. } | RestoreError::FalseTotals { .. })) => {
                    return self.halt(error.to_string(), None);
                }
                Err(RestoreError::Contradicted(evidence)) => {
                    if let Some(finding) = self.confirm(&evidence).await {
                        return self.halt_durably(&mut files, finding, &evidence).await;
                    }
                    tracing::warn!("evidence did not hold, so the damage is this node's own");
                    self.replica.slices.clear();
                    self.enter(Phase::Repairing);
                }
            }
            sleep(pause).await;
        }
    }

    /// Follows until another restore is needed, and gives the phase to do that in.
    async fn restore_and_follow(
        &mut self,
        files: &mut Files,
        on_accepted: &mut (impl FnMut(Accepted) + Send),
    ) -> Result<Phase, RestoreError> {
        let start = self.restore(files, on_accepted).await?;
        self.enter(Phase::Following);
        reached!("start: the follower is restored");
        let mut pending = Pending::default();
        let stop = self.follow(start, files, &mut pending, on_accepted).await;
        while let Some(durable) = pending.durable(files).await {
            self.publish(durable, on_accepted);
        }
        match stop {
            Stop::Damaged | Stop::Unexpanded => Ok(Phase::Repairing),
            Stop::Gone => {
                self.is_outdated = true;
                Ok(Phase::Joining)
            }
            Stop::Contradicted(evidence) => Err(evidence.into()),
            Stop::Mismatched(batch, mismatches) => {
                let mut marking = pin!(async {
                    if mismatches.iter().any(|(_, mismatch)| matches!(mismatch, Mismatch::Differs))
                    {
                        // From here on no crash, outage or repair can carry the node past this batch.
                        files.mark_unjudged(batch.number()).await;
                    }
                });
                // A full disk may hold up a repair, but not the news that the ledger is wrong.
                let is_marked = timeout(DISK_WAIT, &mut marking).await.is_ok();
                // An error blames the ledger. Otherwise the fault is this node's, so it repairs.
                self.replica.assign_fault(&self.feed, &batch, &mismatches).await?;
                if !is_marked {
                    marking.await;
                }
                Ok(Phase::Repairing)
            }
        }
    }

    /// Replays each batch, and [publishes](Self::publish) it once its header is in the accepted log.
    async fn follow(
        &mut self,
        start: Accepted,
        files: &Files,
        pending: &mut Pending,
        on_accepted: &mut (impl FnMut(Accepted) + Send),
    ) -> Stop {
        let reader = self.reader();
        self.short_slices.set_usable(!self.replica.has_leaves());
        let mut batches = self.short_slices.follow(&self.feed, start.signed, R::FORM, start.slices);
        let far = 2 * u64::from(self.replica.settings.longest_replay_batches);
        let mut looking = pin!(head_at(self.feed.clone(), self.next_look));
        let metrics = self.replica.host.metrics.clone();
        let feed = self.feed.clone();
        let sources = Sources::new(&feed, None, R::FORM).skipping_if(self.kept_header.is_none());
        let totals_reader = self.accepted_totals.clone();
        let upkeep = self.replica.upkeep.clone();
        let mut replayed = start.batch();
        loop {
            // A proof server's start ends only once it answers.
            let is_starting = self.kept_header.is_some() && metrics.start().is_running();
            let staged_bytes = pending.bytes();
            // Falling behind is better than being killed for memory.
            let next = async {
                reader.room().await;
                upkeep.room_for_runs(staged_bytes).await;
                reader.compaction().made_room().await;
                if let Some(totals) = &totals_reader {
                    // No batch's totals may be dropped, since each is held against the reserves.
                    let _or_nobody_listens = totals.reserve_many(MAX_GROUP + 1).await;
                }
                sources.unless_skipped(replayed + 1, batches.next_so_far()).await
            };
            let batch = tokio::select! {
                biased;
                Some(durable) = pending.durable(files) => {
                    self.publish(durable, on_accepted);
                    continue;
                }
                () = reader.damaged() => return Stop::Damaged,
                head = &mut looking, if self.kept_header.is_none() => {
                    self.next_look = Instant::now() + LOOK_PAUSE;
                    if head > reader.window().map(|held| *held.end() + far) {
                        return Stop::Gone;
                    }
                    looking.set(head_at(self.feed.clone(), self.next_look));
                    continue;
                }
                batch = next, if !pending.is_full() => batch,
                () = sleep(QUIET), if is_starting => {
                    metrics.start().end();
                    continue;
                }
            };
            // The feed has checked the signature, the link, the asset list and the plain slices.
            let mut batch = match batch {
                Ok(batch) => batch,
                Err(FeedError::Contradiction(evidence)) => {
                    return Stop::Contradicted(evidence.into());
                }
                Err(_) => return Stop::Gone,
            };
            if !batch.has_arrived() {
                // A mismatch here is dropped. It shows again, and is judged, with the whole batch.
                if !batch.slices.is_empty() {
                    let _ = self.replica.replay(&batch).await;
                }
                continue;
            }
            sources.note_size_of(&batch);
            self.ages.reach(Stage::Taken, batch.published.header());
            let info = match BatchInfo::new(batch.published.clone(), batch.assets.clone()) {
                Ok(info) => info,
                Err(evidence) => return Stop::Contradicted(evidence),
            };
            let had_short_slices = self.short_slices.are_wanted();
            while let Err(mismatches) = self.replica.replay(&batch).await {
                if let Some(crowded) = only_crowded(&mismatches) {
                    if self.refit(&crowded, files, pending, on_accepted).await {
                        continue;
                    }
                    return Stop::Damaged;
                } else if !mismatches.iter().any(|(slice, _)| batch.short.contains(slice)) {
                    return Stop::Mismatched(batch, mismatches);
                }
                let replaced =
                    self.short_slices.replace(&self.feed, R::FORM, &mut batch, &mismatches);
                if replaced.await.is_err() {
                    return Stop::Unexpanded;
                }
            }
            self.ages.reach(Stage::Replayed, batch.published.header());
            metrics.start().lap("catching-up");
            if is_starting && batch.number() >= batches.source_head() {
                metrics.start().end();
            }
            replayed = batch.number();
            self.replica.slices.values_mut().for_each(Slice::keep_staged);
            let totals = self.held_totals(start.slices, info.clone());
            let audited = self.audited(&totals);
            let accepted = Accepted { signed: info.signed(), ..start };
            pending.push((accepted, totals), batch.bytes(), audited, files);
            if let Some(outlet) = &mut self.outlet
                && let Some(plain) = self.replica.made_plain(batch)
            {
                outlet.hold(plain);
            }
            let unsuited = self.replica.unsuited();
            if !unsuited.is_empty() && !self.refit(&unsuited, files, pending, on_accepted).await {
                return Stop::Damaged;
            }
            if had_short_slices != self.short_slices.are_wanted() {
                batches =
                    self.short_slices.follow(&self.feed, info.signed(), R::FORM, start.slices);
            }
        }
    }

    /// Publishes all that is staged, and then [refits](Replica::refit) the `slices`.
    async fn refit(
        &mut self,
        slices: &[usize],
        files: &Files,
        pending: &mut Pending,
        on_accepted: &mut impl FnMut(Accepted),
    ) -> bool {
        while let Some(durable) = pending.durable(files).await {
            self.publish(durable, on_accepted);
        }
        let is_whole = self.replica.refit(slices).await;
        self.short_slices.set_usable(!self.replica.has_leaves());
        is_whole
    }

    /// Only now are these batches cosigned or proved. Their headers are synced, so the node would
    /// refuse a second header for any of them even after a crash.
    fn publish(&mut self, durable: Vec<Replayed>, on_accepted: &mut impl FnMut(Accepted)) {
        for (accepted, totals) in durable {
            // Nobody asks a server that is still starting.
            if !self.replica.host.metrics.start().is_running() {
                let entries = totals.info.top_tree.entries();
                self.replica.extra_versions =
                    self.bursts.extra_versions(&self.replica.settings, entries);
            }
            self.replica.advance(&totals.info);
            self.replica.show();
            self.announce(accepted, on_accepted);
            self.ages.reach(Stage::Accepted, &accepted.signed.header);
            self.tell_totals(totals);
            if let Some(outlet) = &mut self.outlet {
                outlet.release(accepted.batch());
            }
        }
        self.show_totals();
    }

    /// `info` is of the batch that was replayed last.
    fn held_totals(&mut self, range: SliceRange, info: Arc<BatchInfo>) -> BatchTotals {
        let slices = self.replica.slices.values().map(|slice| slice.slice_totals().totals.clone());
        let sum = self.running_sum.of(slices.collect());
        BatchTotals { info, range, slices: self.replica.slices.len(), sum }
    }

    /// Only an open auditor of every slice saves them.
    fn audited(&self, totals: &BatchTotals) -> Option<BatchTotals> {
        let is_open_auditor = R::FORM == Form::Open && self.kept_header.is_some();
        let is_whole = totals.slices == totals.info.published.table.len();
        (is_open_auditor && is_whole).then(|| totals.clone())
    }

    fn tell_totals(&self, totals: BatchTotals) {
        if totals.slices == totals.range.slices().count()
            && let Some(reader) = &self.accepted_totals
        {
            let _nobody_listens = reader.try_send(totals);
        }
    }

    fn show_totals(&self) {
        if self.totals.is_closed() {
            return;
        }
        let info = self.replica.info();
        let slices =
            Vec::from_iter(self.replica.slices.values().filter_map(|it| it.published_totals()));
        if slices.len() == info.published.table.len() {
            let (published, assets) = (info.published.clone(), info.assets.clone());
            self.totals.send_replace(Some(NewestTotals { published, assets, slices }));
        }
    }

    /// Lands on the last accepted batch, or failing that accepts the earliest later one.
    async fn restore(
        &mut self,
        files: &mut Files,
        on_accepted: &mut (impl FnMut(Accepted) + Send),
    ) -> Result<Accepted, RestoreError> {
        let before = files.last();
        let batch = before.map_or(BatchNumber::GENESIS, |before| before.batch());
        let owed_from = self.owed_from.clone().filter(|_| before.is_none());
        let owed_from = OptionFuture::from(owed_from).await.flatten();
        let goal = Goal {
            batch,
            duty: if self.kept_header.is_some() { Duty::Auditing } else { Duty::Proving },
            merge_until: batch,
            is_exact: files.is_next_unjudged(),
            awaits_unread: self.kept_header.is_some() && before.is_some(),
            anchor: before.map(|before| before.signed),
            owed_from,
            is_outdated: std::mem::take(&mut self.is_outdated),
            stopgaps: self.provable(files),
        };
        let tell = |detail| self.progress.send_modify(|progress| progress.detail = Some(detail));
        let sources = Sources::new(&self.feed, None, R::FORM)
            .skipping_if(goal.may_skip())
            .with_saved(&self.replica.host, self.saved.clone(), batch)
            .with_table_on(&self.replica.host);
        let repaired = self.replica.reach(&sources, &goal, &tell).await?;
        blinders::settle(&mut self.replica, files).await;

        let signed = self.replica.info().signed();
        let slices = self.replica.layout.as_ref().expect("it has been restored").range;
        let mut landed = Accepted { signed, form: R::FORM, slices, since: signed.header.batch };
        let totals = self.held_totals(slices, self.replica.info().clone());
        let resumed = before.filter(|before| before.batch() == landed.batch());
        match resumed {
            Some(before) if (before.form, before.slices) == (landed.form, slices) => {
                landed = before
            }
            Some(_) => tracing::info!("the form or range has changed, so replay begins anew"),
            None => {
                if let Some(before) = before {
                    let (from, to) = (before.batch() + 1, landed.batch());
                    tracing::warn!(
                        from = from.0,
                        to = to.0,
                        "these batches can no longer be replayed"
                    );
                }
                files.accept(vec![landed], Vec::from_iter(self.audited(&totals))).await;
                files.set_owner(self.feed.member()).await;
            }
        }
        self.replica.show_repaired(&repaired);
        self.show_totals();
        self.tell_totals(totals);
        if resumed.is_none() {
            self.announce(landed, on_accepted);
        }
        let leaves = self.replica.slices.values().filter(|slice| slice.has_leaves()).count();
        tracing::info!(batch = landed.batch().0, since = landed.since.0, leaves, "restored");
        Ok(landed)
    }

    /// Gives readers the batches that it accepted before it halted, and accepts no other.
    async fn restore_while_halted(&mut self, files: &Files) {
        let stopgaps = self.provable(files);
        let Some(&last) = stopgaps.last() else { return };
        let batch = last.header.batch;
        let goal = Goal {
            duty: Duty::Proving,
            is_exact: true,
            anchor: Some(last),
            stopgaps,
            ..Goal::at_least(batch)
        };
        match self.replica.reach(&Sources::new(&self.feed, None, R::FORM), &goal, &drop).await {
            // A segment from another disk may have carried it further.
            Ok(repaired) if self.replica.info().batch() == batch => {
                self.replica.show_repaired(&repaired);
            }
            _ => tracing::warn!("the batches from before the halt cannot be restored"),
        }
    }

    /// The accepted headers. Only a proof server has a use for its tree while it cannot follow.
    fn provable(&self, files: &Files) -> Vec<SignedHeader> {
        files.accepted().iter().filter(|_| self.kept_header.is_none()).map(|it| it.signed).collect()
    }

    async fn confirm(&self, evidence: &Evidence) -> Option<Finding> {
        let (evidence, keyring) = (evidence.clone(), self.feed.keyring());
        self.replica.host.workers.run(Lane::Compute, move || confirm(&evidence, &keyring)).await
    }

    fn announce(&self, accepted: Accepted, on_accepted: &mut impl FnMut(Accepted)) {
        on_accepted(accepted);
        self.progress.send_modify(|progress| progress.accepted = Some(accepted.signed));
    }

    fn enter(&self, phase: Phase) {
        self.progress.send_modify(|progress| (progress.phase, progress.detail) = (phase, None));
    }

    async fn halt_on_file(&self, bytes: &[u8]) {
        let evidence = Evidence::decode(bytes).ok();
        let finding = match &evidence {
            Some(evidence) => self.confirm(evidence).await,
            None => None,
        };
        let mut detail = describe(finding);
        if evidence.as_ref().is_some_and(|it| it.could_be_a_thiefs(&self.feed.keyring())) {
            detail += &format!(
                ", under a key that is now declared stolen. To go on, move data/{EVIDENCE_FILE} away and restart"
            );
        }
        self.halt(detail, evidence);
    }

    /// The halt is durable before it is reported, unless the disk would keep the operator waiting.
    async fn halt_durably(&self, files: &mut Files, finding: Finding, evidence: &Evidence) {
        let report = || self.halt(describe(Some(finding)), Some(evidence.clone()));
        let mut keeping = pin!(files.keep_evidence(evidence));
        if timeout(DISK_WAIT, &mut keeping).await.is_err() {
            report();
            keeping.await;
        }
        report();
    }

    fn halt(&self, detail: String, evidence: Option<Evidence>) {
        tracing::error!(detail, "halted");
        self.progress.send_modify(|progress| {
            (progress.phase, progress.detail) = (Phase::Halted, Some(detail));
            progress.evidence = evidence.map(Arc::new);
        });
    }
}

async fn head_at(feed: FeedClient, time: Instant) -> Option<BatchNumber> {
    sleep_until(time).await;
    Some(feed.head().await.ok()?.batch())
}

fn describe(finding: Option<Finding>) -> String {
    match finding {
        Some(Finding { batch: Some(batch), fault }) => format!("batch {batch}: {fault}"),
        Some(Finding { batch: None, fault }) => fault.to_string(),
        None => format!("it halted earlier, and data/{EVIDENCE_FILE} no longer shows why"),
    }
}
