//! Serves proofs under the latest roots, and under every older one that the store keeps.
//!
//! A proof server is a follower with a port for users. It answers once it has caught up, checks
//! each proof before sending it, and asks the ledger nodes whether it may call the answer fresh.
//!
//! The way of one proof, numbered as in `docs/design.md`:
//!
//! 1. The user posts tags.
//! 2. `api::checks` has `answering` admit the request, on one of the port's event loops.
//! 3. `freshness` asks the ledger nodes, in a round that all waiting requests share, whether this
//!    server is up to date. That decides the answer's `stale` flag.
//! 4. `routing` sends on the tags whose slices other servers hold, if there are any.
//! 5. `Prover::prove` walks this server's own slices, on the same thread unless the list of tags is
//!    long or the records are on disk. For an older batch, `past` reads the store instead, or
//!    the local copy of a served pin.
//! 6. `proving::checked` joins the walks, and verifies the proof as its user will.
//! 7. `attesting` adds the root's header, and waits for its cosignatures. If the user asks, `cosigned`
//!    goes back to the newest root that has them.

mod answering;
mod api;
mod attestations;
mod attesting;
mod changes;
mod checked_file;
mod cosigned;
mod format;
mod freshness;
mod gate;
mod handovers;
mod held;
mod last_cosigned;
mod level;
mod link_ages;
mod link_lease;
mod lister;
mod live_totals;
mod members;
mod meters;
mod moments;
mod page;
mod past;
mod proving;
mod routing;
mod server;
mod settings;
#[cfg(test)]
mod tests;
mod tokens;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{Either, ready};
use rootbook_feed::seen::answer_rollback_check;
use rootbook_feed::{CosignatureStore, FeedClient, LiveTrust, Sources};
use rootbook_io::Host;
use rootbook_protocol::{BatchNumber, PROVABLE_ROOTS, SigningKey};
use rootbook_replica::Follower;
use rootbook_rpc::{Exposure, PublicServer, Role, Transport};
use rootbook_store::History;
use thread_local::ThreadLocal;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::last_batches::{LastBatches, Restart};
pub use checked_file::check_digest;
pub use held::Held;
use past::Past;
pub use past::Serving;
use server::{Prover, catching_up};
pub use settings::{PastSettings, RoundSettings, RoutingSettings, ServedSettings, Settings};

/// Runs a proof server until `shutdown`. It fails only if it cannot start.
///
/// `key` is the one by which `transport` is known. It signs lists of changes.
pub async fn run(
    host: Host,
    (transport, key): (Transport, SigningKey),
    history: History,
    trust: LiveTrust,
    exposure: Exposure,
    settings: Settings,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let members = transport.listen().await?.with_room_for_copies_of(Role::Prover);
    let users =
        PublicServer::listen(&*host.network, &settings.public_address, &exposure, settings.limits)
            .await?
            .counting_refusals_in(transport.vitals());
    let cosignature_store =
        CosignatureStore::open(&host, trust.clone(), settings.cosignature_store).await?;
    host.metrics.start().lap("cosignatures");
    let is_unconfirmed = Arc::new(AtomicBool::new(crate::unconfirmed::mark_if_empty(&host).await));
    let sources = Sources::RelaysThenLedgers;
    let feed = FeedClient::new(&host, transport.clone(), trust.clone(), sources, settings.feed);
    let replica = settings.replica.clone().with_spare_versions(settings.spare_versions());
    let from_changes = replica.store.cache_again_at_batch();
    let mut follower = Follower::new(host.clone(), feed.clone(), replica)
        .with_short_slices(true)
        .restoring_from(LastBatches::on(host.disk.clone()).for_a_start(from_changes));
    let restart = Restart { tree: follower.reader(), from_changes };
    let past = Past::new(
        &host,
        history.clone(),
        follower.reader(),
        feed.clone(),
        trust.clone(),
        &settings,
    );
    let prover = Arc::new(Prover::new(
        &host,
        (&transport, key),
        trust,
        &follower,
        cosignature_store.clone(),
        past,
        (&settings, &exposure),
    ));
    let (watched, name) = (prover.clone(), transport.name().to_owned());
    let _answering = transport.vitals().answer_from(move || {
        let (prover, name) = (watched.clone(), name.clone());
        async move { prover.status(&name).await }
    });

    // Every request waits on the rounds, so they have a task to themselves, and if possible a
    // thread.
    let _rounds = AbortOnDropHandle::new(users.side_runtime().spawn({
        let (prover, transport) = (prover.clone(), transport.clone());
        async move {
            let held = prover.reader.subscribe();
            prover.freshness_checker.hold_rounds(transport, held, freshness::WARM_EVERY).await
        }
    }));
    let reader = prover.reader.clone();
    let roots = PROVABLE_ROOTS + u64::from(settings.spare_roots);
    let oldest_wanted = move || {
        reader.window().map_or(BatchNumber::GENESIS, |held| held.end().saturating_sub(roots))
    };
    let accepted_totals = follower.accepted_totals();
    let accepted_batches = follower.accepted_batches();
    let keeping_up = async {
        let copying = || {
            cosignature_store.follow_feed_servers(&transport, settings.feed, oldest_wanted.clone())
        };
        let catching_up = async {
            tokio::select! {
                biased;
                () = prover.catch_up(&feed) => {}
                never = copying() => match never {},
            }
            host.metrics.start().lap("catching-up");
            host.metrics.start().end();
            // Copy again from the start: only now is the oldest provable batch known.
            copying().await
        };
        let handovers = prover.handovers.keep_current(&prover.reader, &feed);
        let confirming = level::unmark_once_level(&host, &prover, &is_unconfirmed);
        let totals = prover.totals.keep(&host, accepted_totals);
        let pins = past::tend_served(&host, prover.past.clone(), settings.served);
        let link_keys = prover.tokens.keep_keys(&host);
        let link_ages =
            prover.tokens.ages.keep(&host, &transport, &prover.tokens.lease, &prover.reader);
        let links = prover.tokens.lease.keep(|| prover.store(), &prover.freshness_checker);
        tokio::join!(catching_up, handovers, confirming, totals, pins, link_keys, link_ages, links)
    };
    let answer_user = {
        // Each thread counts its own references, or every request would write to one cache line.
        let (prover, own) = (prover.clone(), ThreadLocal::new());
        move |request| {
            let own = own.get_or(|| Arc::new(prover.clone())).clone();
            async move { api::handle(&own, request).await }
        }
    };
    let answer_member = {
        let (prover, transport) = (prover.clone(), transport.clone());
        let (feed, progress) = (feed.clone(), follower.progress());
        let is_unconfirmed = is_unconfirmed.clone();
        move |_, request| {
            // Until its accepted headers are read, it would answer wrongly that it has none.
            let may_answer_rollback_check = progress.borrow().has_read_accepted_log;
            let has_stored = || progress.borrow().accepted.is_some();
            let is_new = || is_unconfirmed.load(Ordering::SeqCst);
            match answer_rollback_check(&request, has_stored, is_new, || feed.newest_seen()) {
                Some(answer) => Either::Left(ready(
                    may_answer_rollback_check.then_some(answer).ok_or_else(catching_up),
                )),
                None => Either::Right(members::handle(prover.clone(), transport.clone(), request)),
            }
        }
    };
    let answer_member =
        rootbook_feed::StoreRoutes::before(history.clone(), Role::Prover, answer_member);
    // On a task of its own, so that a storm of new connections cannot hold up the follower.
    let users = AbortOnDropHandle::new(tokio::spawn(users.serve(answer_user, shutdown.clone())));
    // The last answers may need a batch, cosignatures or another range's holder, so all else goes on.
    let answered = CancellationToken::new();
    let serving = async {
        let _then_stop = answered.drop_guard_ref();
        shutdown.cancelled().await;
        prover.is_stopping.store(true, Ordering::Relaxed);
        users.await
    };
    let (served, ..) = tokio::join!(
        serving,
        follower.run(|_| {}, answered.clone()),
        answered.run_until_cancelled(keeping_up),
        crate::last_batches::keep(
            &host,
            accepted_batches,
            history.clone(),
            Some(restart),
            &answered
        ),
        cosignature_store.run(answered.clone()),
        members.serve(answer_member, answered.clone()),
    );
    Ok(served?)
}
