//! Copying new cosignatures from the feed servers as they arrive.
//!
//! An auditor posts each to only a few. A reader that has lost as many servers may have lost them all, so
//! it has the rest ask the auditors for theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rootbook_protocol::{BatchNumber, Cosignature, Encoded, FrameKind};
use rootbook_rpc::{CallError, Peer, Route, Transport};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{CosignatureStore, Unaccepted};
use crate::ClientSettings;
use crate::calls::COSIGNATURE_COPIES;
use crate::frames::{Frames, malformed};

/// The feed servers whose last stream failed.
type Unheard = watch::Sender<BTreeSet<String>>;

fn wants_all(unheard: &BTreeSet<String>) -> bool {
    unheard.len() >= COSIGNATURE_COPIES
}

impl CosignatureStore {
    /// Copies from every feed server in the roster, those that join later too. `from` gives the
    /// oldest batch of interest, which may move. Drop the future to stop it.
    pub async fn follow_feed_servers(
        &self,
        transport: &Transport,
        settings: ClientSettings,
        from: impl Fn() -> BatchNumber + Send + Sync + 'static,
    ) -> Infallible {
        let (mut roster, from) = (transport.watch_roster(), Arc::new(from));
        let mut tasks = BTreeMap::new();
        let unheard = Unheard::default();
        loop {
            let now = roster.borrow_and_update().clone();
            let servers = now.feed_servers().filter(|server| server.name != transport.name());
            let follow = |name: &String| {
                let (store, server, from) = (self.clone(), transport.peer(name), from.clone());
                let unheard = unheard.clone();
                let task = async move { store.follow(&server, settings, &*from, &unheard).await };
                AbortOnDropHandle::new(tokio::spawn(task))
            };
            tasks = servers
                .map(|server| tasks.remove_entry(&server.name).ok_or(&server.name))
                .map(|kept| kept.unwrap_or_else(|name| (name.clone(), follow(name))))
                .collect();
            unheard.send_modify(|unheard| unheard.retain(|name| tasks.contains_key(name)));
            roster.changed().await.expect("the transport outlives this call");
        }
    }

    async fn follow(
        &self,
        server: &Peer,
        settings: ClientSettings,
        from: impl Fn() -> BatchNumber + Sync,
        unheard: &Unheard,
    ) {
        let stall = Duration::from_millis(settings.stall_ms);
        loop {
            let mut trust = self.0.trust.clone();
            trust.mark_unchanged();
            let mut losses = unheard.subscribe();
            let all = wants_all(&losses.borrow());
            let has_turned = async { losses.wait_for(|now| wants_all(now) != all).await.is_ok() };
            tokio::select! {
                biased;
                // Start over, for those of a new auditor that were turned away until now.
                Ok(()) = trust.changed() => {}
                true = has_turned => {}
                Err(error) = self.copy(server, stall, &from, all, unheard) => {
                    unheard.send_if_modified(|unheard| unheard.insert(server.name().into()));
                    tracing::debug!(server = server.name(), %error, "lost a stream of cosignatures");
                    sleep(Duration::from_millis(settings.retry_ms)).await;
                }
            }
        }
    }

    async fn copy(
        &self,
        server: &Peer,
        stall: Duration,
        from: &(impl Fn() -> BatchNumber + Sync),
        all: bool,
        unheard: &Unheard,
    ) -> Result<Infallible, CallError> {
        let path = format!("{}?from={}&all={all}", Route::Cosignatures.path(), from());
        let mut frames = Frames::new(server.get(&path).timeout(stall).send().await?, stall);
        unheard.send_if_modified(|unheard| unheard.remove(server.name()));
        loop {
            if let (FrameKind::Cosignatures, payload) = frames.next().await? {
                let wanted_from = from();
                self.0.held.lock().window.wanted_from = wanted_from;
                let added =
                    self.add(Cosignature::decode_joined(&payload).map_err(malformed)?).await;
                if added == Err(Unaccepted::Forged) {
                    tracing::warn!(
                        server = server.name(),
                        "a feed server passed on a forged cosignature"
                    );
                }
            }
        }
    }
}
