//! Keeping each feed server told: cosignatures, reports and evidence.
//!
//! Nothing is queued. Each feed server has an uploader, which sends whatever it lacks of the present
//! state. So a dead or slow one costs no memory and delays no other. Only the
//! [addressees](super::addressees) get cosignatures.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;

use rootbook_feed::calls::{TracedReport, post_cosignatures, post_evidence, post_report};
use rootbook_io::trace::Stage;
use rootbook_protocol::{BatchNumber, Cosignature, PROVABLE_ROOTS};
use rootbook_replica::{Accepted, Phase, Progress};
use rootbook_rpc::{CallError, Peer, StatusCode};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::auditor::addressees::{Answers, include_if};
use crate::auditor::backlog::Failure;
use crate::auditor::outbox::Outbox;

/// Evidence can be large, so the pause before it is posted again is this many times a post's length.
const EVIDENCE_PAUSES: u32 = 100;
/// A note has under 1,500 bytes, and a feed server of any release takes a report of 16 KiB.
const NOTES_A_REPORT: usize = 8;

impl Outbox {
    /// Runs an uploader for each feed server, as the roster changes.
    pub async fn serve_feed_servers(self) -> Infallible {
        let mut uploaders = BTreeMap::new();
        let answers = watch::Sender::<Answers>::default();
        loop {
            let roster = self.transport.roster();
            uploaders.retain(|name, _| {
                roster.feed_servers().any(|feed_server| feed_server.name == *name)
            });
            for feed_server in roster.feed_servers() {
                uploaders.entry(feed_server.name.clone()).or_insert_with(|| {
                    let feed_server = self.transport.peer(&feed_server.name);
                    let (is_back, has_gap) = Default::default();
                    let uploader = Uploader {
                        outbox: self.clone(),
                        feed_server,
                        answers: answers.clone(),
                        is_back,
                        has_gap,
                    };
                    AbortOnDropHandle::new(tokio::spawn(uploader.run()))
                });
            }
            sleep(self.report_period()).await;
        }
    }
}

struct Uploader {
    outbox: Outbox,
    feed_server: Peer,
    answers: watch::Sender<Answers>,
    /// The feed server answers again after a failure, and may have lost what it was sent.
    is_back: watch::Sender<()>,
    /// The feed server may lack cosignatures that are no longer among the recent ones.
    has_gap: Notify,
}

impl Uploader {
    async fn run(self) {
        tokio::join!(
            self.send_cosignatures(),
            self.repost_recent(),
            self.send_older(),
            self.send_reports(),
            self.send_evidence()
        );
    }

    fn is_addressee(&self) -> bool {
        self.outbox.is_addressee(self.feed_server.name(), &self.answers.borrow())
    }

    /// Says whether they must be posted again.
    async fn post(&self, way: &Peer, cosignatures: &[Cosignature]) -> bool {
        if cosignatures.is_empty() {
            return false;
        }
        let has_failed = is_worth_repeating(post_cosignatures(way, cosignatures).await);
        self.answers.send_if_modified(|it| include_if(&mut it.failing, way.name(), has_failed));
        has_failed
    }

    async fn send_cosignatures(&self) -> Infallible {
        let mut recent = self.outbox.recent.clone();
        // A shared pool may have no connection idle, and a new one costs two round trips.
        let feed_server = self.feed_server.dedicated();
        let mut answers = self.answers.subscribe();
        let mut delivered = None;
        loop {
            if !self.is_addressee() {
                delivered = None;
                tokio::select! {
                    biased;
                    Ok(()) = recent.changed() => {}
                    _ = answers.changed() => {}
                }
                continue;
            }
            let unsent = lacking(&recent.borrow_and_update(), delivered, self.outbox.first_batch());
            if self.post(&feed_server, &unsent).await {
                delivered = None;
                sleep(self.outbox.retry_pause()).await;
                continue;
            }
            if unsent
                .first()
                .is_some_and(|one| one.batch > delivered.map_or(one.since, |it| it + 1))
            {
                self.has_gap.notify_one();
            }
            delivered = unsent.last().map(|cosignature| cosignature.batch).or(delivered);
            // The sender goes when the auditor halts, and the feed servers still need what it
            // signed.
            if recent.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// On another connection than new cosignatures, which would otherwise wait a round trip for it.
    async fn repost_recent(&self) -> Infallible {
        let mut is_back = self.is_back.subscribe();
        loop {
            let _or_it_is_time = timeout(self.outbox.repost_period(), is_back.changed()).await;
            let provable =
                || lacking(&self.outbox.recent.borrow(), None, self.outbox.first_batch());
            while self.is_addressee() && self.post(&self.feed_server, &provable()).await {
                sleep(self.outbox.retry_pause()).await;
            }
        }
    }

    /// Apart from the recent ones, so that a long absence does not delay the newest.
    async fn send_older(&self) -> Infallible {
        loop {
            let _or_it_is_time =
                timeout(self.outbox.repost_period(), self.has_gap.notified()).await;
            if !self.is_addressee() {
                continue;
            }
            match self.outbox.fill_gaps(&self.feed_server).await {
                Ok(()) => {}
                // Not a warning: `send_reports` logs an outage, and release 0.3.0 lacks the route.
                Err(Failure::Call(error)) => {
                    tracing::debug!(%error, "older cosignatures must wait")
                }
                Err(error) => {
                    tracing::warn!(feed_server = self.feed_server.name(), %error, "cannot cosign again")
                }
            }
        }
    }

    async fn send_reports(&self) -> Infallible {
        let mut progress = self.outbox.progress.clone();
        let position = |progress: &Progress| (progress.phase, progress.accepted);
        // A report before its accepted headers are read would tell a rollback check that it has none.
        let may_speak = |now: &Progress| now.has_read_accepted_log || now.phase == Phase::Halted;
        if progress.wait_for(may_speak).await.is_err() {
            return std::future::pending().await;
        }
        let mut was_failing = false;
        let mut untold = 0;
        loop {
            let reported = position(&progress.borrow());
            let sent_at = Instant::now();
            let posted = post_report(&self.feed_server, &self.traced_report(&mut untold)).await;
            let is_asking = matches!(posted, Ok(true));
            self.answers.send_if_modified(|answers| {
                include_if(&mut answers.asking, self.feed_server.name(), is_asking)
            });
            match (&posted, was_failing) {
                (Err(error), false) => {
                    tracing::info!(feed_server = self.feed_server.name(), %error, "lost a feed server")
                }
                (Ok(_), true) => self.is_back.send_replace(()),
                _ => {}
            }
            was_failing = posted.is_err();
            tokio::select! {
                biased;
                () = sleep(self.outbox.report_period()) => {}
                true = async { progress.wait_for(|now| position(now) != reported).await.is_ok() } => {}
            }
            // A backlog moves it many times a second, which the feed server need not hear of.
            sleep_until(sent_at + self.outbox.report_period() / 10).await;
        }
    }

    /// With the notes of the accepted batches from `untold` on. A note that is lost is not sent again.
    fn traced_report(&self, untold: &mut u64) -> TracedReport {
        let report = self.outbox.report();
        let tracer = self.outbox.host.metrics.tracer();
        let mut notes = Vec::new();
        if let Some((batch, clock)) = report.batch.zip(tracer.clock_of(self.feed_server.name())) {
            for mut note in tracer.notes(*untold..=batch.0, NOTES_A_REPORT, false) {
                *untold = note.batch + u64::from(note.at(Stage::Accepted).is_some());
                note.shift(clock.ahead);
                notes.extend(serde_json::to_value(note));
            }
        }
        TracedReport { report, notes }
    }

    async fn send_evidence(&self) {
        let mut progress = self.outbox.progress.clone();
        let halted = progress.wait_for(|progress| progress.evidence.is_some()).await;
        let Some(evidence) = halted.ok().and_then(|progress| progress.evidence.clone()) else {
            return;
        };
        let mut is_back = self.is_back.subscribe();
        loop {
            let began = Instant::now();
            let posted = post_evidence(&self.feed_server, &evidence).await;
            if posted.is_ok() {
                // A feed server can be emptied between two reports, with none of them failing.
                let pause = self.outbox.repost_period().max(began.elapsed() * EVIDENCE_PAUSES);
                let _or_it_is_time = timeout(pause, is_back.changed()).await;
            } else if is_worth_repeating(posted) {
                sleep(self.outbox.report_period()).await;
            } else {
                let _it_may_have_room_then = is_back.changed().await;
            }
        }
    }
}

/// All after `delivered`. A feed server that was out of touch gets only the provable roots', so
/// that a long absence does not delay the newest.
fn lacking(
    recent: &VecDeque<(Accepted, Cosignature)>,
    delivered: Option<BatchNumber>,
    first_batch: BatchNumber,
) -> Vec<Cosignature> {
    let provable = recent.len().saturating_sub(PROVABLE_ROOTS as usize);
    let new = delivered.map_or(provable, |last| recent.partition_point(|(_, it)| it.batch <= last));
    recent.range(new..).map(|(_, one)| *one).filter(|one| one.batch >= first_batch).collect()
}

/// Whether to post it again. Even a 403 may pass, since a feed server may not yet have read the roster
/// that admits this auditor.
fn is_worth_repeating(posted: Result<(), CallError>) -> bool {
    let Err(error) = posted else { return false };
    let is_final =
        matches!(error.status(), Some(StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE));
    if is_final {
        tracing::warn!(%error, "a feed server will not take what it was sent");
    }
    !is_final
}
