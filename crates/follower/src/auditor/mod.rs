//! Replays every batch, then cosigns it or halts with evidence.
//!
//! Replay, repair and the halt are the [`Follower`]'s. This module signs what it accepts, and keeps
//! every feed server told. It only dials those, and none can hold it up. It may also watch its `peers`.

mod addressees;
mod backlog;
mod going_back;
mod header_ring;
mod joining;
mod level;
mod live_totals;
mod outbox;
mod own_history;
mod peers;
mod settings;
mod totals_file;
mod totals_log;
mod uploader;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;

use futures::FutureExt;
use rootbook_feed::{FeedClient, LiveTrust, ServedStore, Sources};
use rootbook_io::Host;
use rootbook_protocol::SigningKey;
use rootbook_protocol::{BlindRecord, Cosignature, Form, OpenRecord};
use rootbook_replica::{Accepted, Follower, Reader, StoredRecord};
use rootbook_rpc::Transport;
use rootbook_store::History;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use header_ring::{check_headers, kept_header};
use outbox::{MOST_UNSENT, Outbox};
pub use own_history::HISTORY_FOLDER;
pub use peers::{Board, Bulletin, PeerStanding, PeerState, Peers, STANDING_FILE, Standing};
pub use settings::Settings;
pub use totals_file::TOTALS_FILE;
pub use totals_log::TotalsLogReader;

use crate::last_batches;
use crate::unconfirmed::mark_if_empty;

pub struct Identity {
    pub key: SigningKey,
    pub form: Form,
}

/// An auditor never gives up. Whatever stops its work, it goes on reporting that to the operator.
pub type Error = Infallible;

/// Audits until `shutdown`.
pub async fn run(
    host: Host,
    transport: Transport,
    trust: LiveTrust,
    identity: Identity,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    run_among(Peers::default(), host, transport, trust, identity, settings, shutdown).await
}

/// [`run`], for an auditor that watches others, or lets them watch it.
pub async fn run_among(
    peers: Peers,
    host: Host,
    transport: Transport,
    trust: LiveTrust,
    identity: Identity,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let Identity { key, form } = identity;
    match form {
        Form::Open => {
            let store = Arc::new(ServedStore::new(transport.clone()));
            let store = History::new(store, trust.borrow().ledger);
            let mut auditor =
                Auditor::<OpenRecord>::new(host.clone(), transport, trust, key, settings);
            let beginning = own_history::beginning(&auditor.outbox).await;
            let totals = totals_file::keep(&host, auditor.follower.totals());
            let live = live_totals::keep(&host, auditor.follower.accepted_totals());
            let accepted = auditor.follower.accepted_batches();
            let deltas = last_batches::keep(&host, accepted, store, None, &shutdown);
            let headers = auditor.keep_headers();
            let history = shutdown.run_until_cancelled(Box::pin(own_history::keep(
                auditor.outbox.clone(),
                beginning,
            )));
            let watching = auditor.watch(peers, shutdown.clone());
            tokio::join!(
                auditor.run(shutdown.clone()),
                watching,
                headers,
                totals,
                live,
                history,
                deltas
            );
        }
        Form::Blind => {
            let mut auditor = Auditor::<BlindRecord>::new(host, transport, trust, key, settings);
            let headers = auditor.keep_headers();
            let watching = auditor.watch(peers, shutdown.clone());
            tokio::join!(auditor.run(shutdown), watching, headers);
        }
    }
    Ok(())
}

/// An auditor of one form, for a caller that wants to look inside while it runs.
pub struct Auditor<R> {
    follower: Follower<R>,
    recent: watch::Sender<VecDeque<(Accepted, Cosignature)>>,
    outbox: Outbox,
}

impl<R: StoredRecord> Auditor<R> {
    pub fn new(
        host: Host,
        transport: Transport,
        trust: LiveTrust,
        key: SigningKey,
        mut settings: Settings,
    ) -> Self {
        // Evidence in the open form needs the last batch's blinders, which segments lack. With two
        // versions compaction stops a batch short, so a restart replays that delta and has them.
        settings.replica.store.retained_versions = if R::FORM == Form::Open { 2 } else { 1 };
        settings.replica.store.serves_proofs = false;
        let feed = feed_client(&host, &transport, &trust, &settings);
        let follower = follower(host.clone(), feed.clone(), &settings);
        let (sender, recent) = watch::channel(VecDeque::new());
        let progress = follower.progress();
        let held_up_by = watch::Sender::default();
        let is_unconfirmed = watch::Sender::default();
        let outbox = Outbox {
            host,
            transport,
            feed,
            key,
            trust,
            progress,
            recent,
            earlier: watch::Sender::default(),
            settings,
            held_up_by,
            is_unconfirmed,
        };
        Self { follower, recent: sender, outbox }
    }

    pub fn reader(&self) -> Reader<R> {
        self.follower.reader()
    }

    fn keep_headers(&self) -> impl Future<Output = ()> + use<R> {
        header_ring::keep(self.outbox.host.clone(), self.outbox.recent.clone())
    }

    fn watch(
        &mut self,
        peers: Peers,
        shutdown: CancellationToken,
    ) -> impl Future<Output = Option<()>> + use<R> {
        let (outbox, halt) = (self.outbox.clone(), self.follower.accusations());
        shutdown.run_until_cancelled_owned(async move { peers.run(&outbox, halt).await }.boxed())
    }

    pub async fn run(self, shutdown: CancellationToken) {
        let Self { follower, recent, outbox } = self;
        outbox.is_unconfirmed.send_replace(mark_if_empty(&outbox.host).await);
        let key = outbox.key.clone();
        // Ed25519 is deterministic, so after a restart this makes the very same cosignatures.
        let cosign = move |accepted @ Accepted { signed, form, slices, since }| {
            let cosignature = Cosignature::new(&signed.header, form, slices, since, &key);
            recent.send_modify(|recent| {
                recent.push_back((accepted, cosignature));
                recent.drain(..recent.len().saturating_sub(MOST_UNSENT));
            });
        };
        let watched = outbox.clone();
        let _answering = outbox.transport.vitals().answer_from(move || ready(watched.status()));
        let uploaders = shutdown.run_until_cancelled(outbox.clone().serve_feed_servers());
        let following =
            follower.owing_from(outbox.clone().owed_from(R::FORM)).run(cosign, shutdown.clone());
        let confirming = shutdown.run_until_cancelled(Box::pin(outbox.unmark_once_level()));
        let going_back = shutdown.run_until_cancelled(Box::pin(outbox.go_back_when_needed::<R>()));
        tokio::join!(following, uploaders, confirming, going_back);
    }
}

fn feed_client(
    host: &Host,
    transport: &Transport,
    trust: &LiveTrust,
    settings: &Settings,
) -> FeedClient {
    FeedClient::new(host, transport.clone(), trust.clone(), Sources::FeedServers, settings.feed)
}

fn follower<R: StoredRecord>(host: Host, feed: FeedClient, settings: &Settings) -> Follower<R> {
    Follower::new(host, feed, settings.replica.clone())
        .auditing(kept_header)
        .keeping_leaves(settings.leaf_settings())
        .with_short_slices(settings.short_slices)
}
