//! Reading one peer's bulletins, and holding them against this auditor's own headers.

use std::convert::Infallible;

use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Evidence, SignedHeader};
use rootbook_replica::founded;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::board::{Board, EVERY};
use super::bulletin::Bulletin;
use super::standing::{PeerStanding, PeerState};
use crate::auditor::kept_header;
use crate::auditor::outbox::Outbox;

/// An older bulletin may be a copy that somebody replays.
const FRESH_MS: u64 = 60_000;

/// Each peer has a loop of its own, so that a slow one delays no other.
pub async fn watch(
    outbox: &Outbox,
    name: &str,
    board: &Board,
    halt: &mpsc::Sender<Evidence>,
    show: impl Fn(PeerStanding),
) -> Infallible {
    let mut watcher = Watcher { outbox, standing: PeerStanding::unheard(name), awaited: None };
    loop {
        let before = watcher.standing.state;
        let (bulletins, trouble) = board.read().await;
        if let Some(evidence) = watcher.hear(bulletins, trouble).await {
            let _or_it_has_halted = halt.try_send(evidence);
        }
        let PeerStanding { state, detail, .. } = &watcher.standing;
        if *state != before && !matches!(state, PeerState::Agreed | PeerState::Ahead) {
            tracing::warn!(peer = name, %state, detail, "a peer does not confirm this history");
        }
        show(watcher.standing.clone());
        sleep(EVERY).await;
    }
}

struct Watcher<'a> {
    outbox: &'a Outbox,
    standing: PeerStanding,
    /// A head of the peer's that this auditor has yet to reach. A peer that is always a little ahead
    /// would otherwise never be compared.
    awaited: Option<SignedHeader>,
}

impl Watcher<'_> {
    /// Gives evidence that holds.
    async fn hear(&mut self, mut all: Vec<Bulletin>, trouble: Option<String>) -> Option<Evidence> {
        all.dedup();
        let own = all.iter().filter(|it| self.is_the_peers(it)).max_by_key(|it| it.time_ms);
        let head = own.and_then(|own| own.head);

        // A header is the ledger's word, whoever passes it on.
        let heads = Vec::from_iter(self.awaited.into_iter().chain(head));
        let others = all.iter().flat_map(|it| it.head.iter().chain(&it.headers));
        let shown = Vec::from_iter(heads.iter().chain(others).copied());
        let mut accusations = Vec::from_iter(all.iter().filter_map(|it| it.evidence.clone()));
        let has_accused = !accusations.is_empty();
        let last = self.outbox.progress.borrow().accepted;
        let reached = last.map(|last| last.header.batch);
        let mut is_agreed = false;
        for (place, shown) in shown.into_iter().enumerate() {
            match self.own_header(shown.header.batch).await {
                Some(ours) if ours.header != shown.header => {
                    accusations.push(Evidence::Fork(Box::new([ours, shown])));
                }
                Some(_) if place < heads.len() => {
                    self.standing.agreed = self.standing.agreed.max(Some(shown.header.batch));
                    is_agreed = true;
                }
                _ => {}
            }
        }
        let Outbox { host, feed, .. } = self.outbox;
        let keyring = feed.keyring();
        let is_to_come =
            |it: &&SignedHeader| Some(it.header.batch) > reached && keyring.check(it).is_ok();
        self.awaited = heads.iter().filter(is_to_come).min_by_key(|it| it.header.batch).copied();
        let differs = accusations.len() > all.iter().filter(|it| it.evidence.is_some()).count();
        let found = founded(host, feed, last, accusations).await.into_iter().next();

        let now_ms = host.clock.unix_ms();
        let (state, detail) = match (own, &found) {
            (_, Some((finding, _))) => (PeerState::Contradicted, Some(finding.fault.to_string())),
            (None, _) if all.is_empty() => (PeerState::Silent, trouble),
            (None, _) => {
                let detail = "no key that the trust file lists for it has signed its bulletin";
                (PeerState::Silent, Some(detail.into()))
            }
            (Some(own), _) if own.time_ms.abs_diff(now_ms) > FRESH_MS => {
                (PeerState::Silent, Some("its bulletin is not dated within a minute of now".into()))
            }
            _ if differs || has_accused => {
                let detail = "it shows a header or evidence that this auditor's trust file does not \
                              pass, or that a stolen key signed";
                (PeerState::Unknown, Some(detail.into()))
            }
            _ if is_agreed => (PeerState::Agreed, None),
            _ if self.awaited.is_some() => (PeerState::Ahead, None),
            _ => (PeerState::Unknown, Some("the two hold no header of the same batch".into())),
        };
        self.standing.state = state;
        self.standing.detail = detail;
        if let Some(own) = own {
            self.standing.batch = head.map(|head| head.header.batch);
            self.standing.halted = own.halted;
            self.standing.time_ms = Some(own.time_ms);
        }
        found.map(|(_, evidence)| evidence)
    }

    /// The part of an auditor that is split has a name of its own only in the roster.
    fn is_the_peers(&self, bulletin: &Bulletin) -> bool {
        let name = &self.standing.name;
        let roster = self.outbox.transport.roster();
        let is_a_part = roster.admit(&bulletin.key.0).is_some_and(|it| it.name == *name);
        let trust = self.outbox.trust.borrow().clone();
        let listed = trust.auditors.iter().find(|it| it.key == bulletin.key && !it.is_revoked());
        listed.is_some_and(|it| it.name == *name || is_a_part) && bulletin.is_signed()
    }

    async fn own_header(&self, batch: BatchNumber) -> Option<SignedHeader> {
        let Outbox { host, feed, recent, .. } = self.outbox;
        {
            let recent = recent.borrow();
            match recent.binary_search_by_key(&batch, |(accepted, _)| accepted.batch()) {
                Ok(place) => return Some(recent[place].0.signed),
                Err(place) if place == recent.len() => return None,
                Err(_) => {}
            }
        }
        let (disk, keyring) = (host.disk.clone(), feed.keyring());
        host.workers.run(Lane::Background, move || kept_header(&*disk, batch, &keyring)).await
    }
}
