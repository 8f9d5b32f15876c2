//! One round of the backfill: ask every other feed server what it holds, and copy what is missing
//! here.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rootbook_io::{Host, Knowledge, Workers, reached};
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, SignedHeader, Trust};
use rootbook_rpc::{CallError, Peer, Role, Route, StatusCode, Transport};
use tokio::time::{Instant, sleep_until, timeout};

use super::deltas;
use super::inventory::{Gap, Inventory, gaps};
use crate::archive::RepairError;
use crate::calls::Backfilled;
use crate::cosignature_store::GROUP_BATCHES;
use crate::evidence_files::{is_damaged, member_of};
use crate::frames::malformed;
use crate::server::FeedServer;
use crate::server::handle::Shared;
use crate::server::inbox::EVIDENCE_BYTES;
use crate::{Archive, Batch, ClientSettings, FeedClient, LiveTrust, Sources};

const DELTAS_AT_ONCE: usize = 4;
/// No two disks have just the same room. They are alike if they differ by one part in this many.
const ALIKE_ROOM: u64 = 100;
/// Above a group's cosignatures for every part of 500 auditors.
const MAX_GROUP_BYTES: usize = 512 << 20;
/// For a group of cosignatures, or a piece of evidence.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a feed server is not yet a full copy, in words that follow its name.
type Lack = String;

/// A group of cosignatures with some sum, and the part of it that the archive covered.
type Merged = (BatchNumber, BatchNumber, u64);

pub(super) struct Copier<'a> {
    server: &'a Shared,
    archive: &'a Archive,
    workers: &'a Arc<dyn Workers>,
    transport: &'a Transport,
    /// Not the node's own client, whose keyring must learn nothing from old headers.
    client: FeedClient,
    settings: ClientSettings,
    has_sampled_headers: bool,
    /// A group may differ for good, as when a peer has those of an auditor whom we do not know. So
    /// each form of it is fetched once under each trust file.
    merged: (Arc<Trust>, BTreeSet<Merged>),
}

struct Answer {
    peer: Peer,
    role: Role,
    holds: Knowledge<Inventory>,
}

impl<'a> Copier<'a> {
    pub(super) fn new(
        server: &'a FeedServer,
        host: &'a Host,
        transport: &'a Transport,
        trust: LiveTrust,
        settings: ClientSettings,
    ) -> Self {
        let sources = Sources::RelaysThenLedgers;
        Self {
            server: &server.0,
            archive: &server.0.source.archive,
            workers: &host.workers,
            transport,
            client: FeedClient::new(host, transport.clone(), trust, sources, settings),
            settings,
            has_sampled_headers: false,
            merged: (server.0.cosignatures.trust(), BTreeSet::new()),
        }
    }

    /// Goes on past whatever fails, so that one bad peer or file keeps nothing else out.
    pub(super) async fn round(&mut self) -> Backfilled {
        let others = self.ask_others().await;
        let is_silent = |other: &&Answer| matches!(other.holds, Knowledge::Unknown);
        let unheard: Vec<_> =
            others.iter().filter(is_silent).map(|other| other.peer.name().to_owned()).collect();

        if let Some(now_ms) = listing(&others).iter().filter_map(|(_, it)| it.retention_ms).min() {
            self.archive.learn_time(now_ms).await;
        }
        let evidence = self.copy_evidence(&others).await;
        let headers = self.copy_headers().await;
        let deltas = self.copy_deltas(&others, &unheard).await;
        *self.server.rounds.copying.lock() = None;
        // A feed server keeps the cosignatures only of batches that it has, so these come last.
        let flushed = self.archive.flush().await.map_err(|error| format!("has stopped: {error}"));
        let cosignatures = self.copy_cosignatures(&others).await;
        let lack = headers.and(deltas).and(flushed).and(cosignatures).and(evidence).err();
        Backfilled { lack, unheard, outlasted_by: self.outlasted_by(&others).await }
    }

    async fn ask_others(&self) -> Vec<Answer> {
        let ask = async |(role, peer): (Role, Peer)| {
            let call = peer
                .get(Route::Inventory.path())
                .timeout(Duration::from_millis(self.settings.stall_ms));
            let holds = match call.json().await {
                Ok(inventory) => Knowledge::Has(inventory),
                // Release 0.3.0 offers nothing. Waiting for it would stop an upgrade for good.
                Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => Knowledge::HasNone,
                Err(_) => Knowledge::Unknown,
            };
            Answer { peer, role, holds }
        };
        // Relays first, so that the ledger nodes' disks are spared.
        let with_role = |role| self.transport.peers(role).into_iter().map(move |peer| (role, peer));
        join_all([Role::Relay, Role::Ledger].into_iter().flat_map(with_role).map(ask)).await
    }

    async fn copy_headers(&mut self) -> Result<(), Lack> {
        if !std::mem::replace(&mut self.has_sampled_headers, true) {
            self.archive.sample_headers().await;
        }
        match self.archive.repair_absent_headers(&self.client).await {
            // It is as full a copy as any other.
            Ok(()) | Err(RepairError::Lost(_)) => Ok(()),
            Err(error) => Err(format!("lacks headers: {error}")),
        }
    }

    async fn gaps(&self, others: &[Answer]) -> Vec<Gap> {
        let head = self.archive.head().expect("rounds begin once there is a head").batch();
        let listed = others.iter().map(|other| match &other.holds {
            Knowledge::Has(inventory) => Knowledge::Has(&inventory.deltas[..]),
            Knowledge::HasNone => Knowledge::HasNone,
            Knowledge::Unknown => Knowledge::Unknown,
        });
        gaps(&self.archive.delta_ranges().await, head, &Vec::from_iter(listed))
    }

    /// Feed servers that are alike prune at different moments, so one of them always has a few
    /// deltas that the others have dropped. Those count only where it can keep more than this one.
    async fn outlasted_by(&self, others: &[Answer]) -> Vec<String> {
        let (gaps, own) = (self.gaps(others).await, self.archive.settings());
        let (room_bytes, oldest_ms) =
            (self.archive.room_bytes().await, self.archive.oldest_kept_ms().await);
        let mut names = Vec::new();
        for (place, other) in others.iter().enumerate() {
            let is_its_alone = |(_, holders): &&Gap| *holders == Knowledge::Has(vec![place]);
            let (Knowledge::Has(its), Some((newest, _))) =
                (&other.holds, gaps.iter().find(is_its_alone))
            else {
                continue;
            };
            let header = self.archive.header(newest.end - 1).await;
            let has_expired = header.is_ok_and(|signed| signed.header.time_ms < oldest_ms);
            let has_more_room = its.room_bytes.saturating_sub(room_bytes) > room_bytes / ALIKE_ROOM;
            if its.keep_ms > own.keep_ms
                || its.keep_bytes > own.keep_bytes
                || (has_more_room && !has_expired)
            {
                names.push(other.peer.name().to_owned());
            }
        }
        names
    }

    /// Newest first, until the archive would keep no more.
    async fn copy_deltas(&self, others: &[Answer], unheard: &[String]) -> Result<(), Lack> {
        let mut outcome = Ok(());
        for (gap, holders) in self.gaps(others).await {
            let goes_on = match holders {
                Knowledge::Has(holders) => {
                    let peers = Vec::from_iter(holders.into_iter().map(|it| &others[it].peer));
                    self.copy_gap(gap, &peers).await
                }
                Knowledge::HasNone => Ok(true),
                Knowledge::Unknown => self.wanted(gap.end - 1).await.and_then(|wanted| {
                    wanted.map_or(Ok(false), |signed| {
                        reached!("backfill: only a silent peer may have a batch");
                        let (batch, names) = (signed.header.batch, unheard.join(", "));
                        Err(format!("lacks batch {batch}, and has no answer from {names}"))
                    })
                }),
            };
            match goes_on {
                Ok(true) => {}
                Ok(false) => break,
                Err(lack) => outcome = outcome.and(Err(lack)),
            }
        }
        outcome.and(self.require_none_unread(others).await)
    }

    /// A peer's disk may yet give a delta that is wanted here.
    async fn require_none_unread(&self, others: &[Answer]) -> Result<(), Lack> {
        for (peer, inventory) in listing(others).into_iter().filter(|(_, it)| !it.unread.is_empty())
        {
            let held = self.archive.delta_ranges().await;
            for &batch in &inventory.unread {
                if !held.iter().any(|run| run.contains(&batch))
                    && self.wanted(batch).await?.is_some()
                {
                    let name = peer.name();
                    return Err(format!("lacks batch {batch}, which {name} cannot read just now"));
                }
            }
        }
        Ok(())
    }

    /// The batch's header, if the archive would keep its delta.
    async fn wanted(&self, batch: BatchNumber) -> Result<Option<SignedHeader>, Lack> {
        let signed = self.archive.header(batch).await;
        let signed = signed.map_err(|_| format!("lacks the header of batch {batch}"))?;
        Ok(self.archive.would_keep(&signed, None).await.map_err(unusable)?.then_some(signed))
    }

    /// Says whether the archive would keep older ones too.
    async fn copy_gap(&self, gap: Range<BatchNumber>, holders: &[&Peer]) -> Result<bool, Lack> {
        let holders = Mutex::new(holders.to_vec());
        let fetch = async |batch| match self.wanted(batch).await? {
            Some(signed) => self.fetch_delta(signed, &holders).await.map(Some),
            None => Ok(None),
        };
        let mut fetched =
            stream::iter(BatchNumber::each(gap).rev()).map(fetch).buffered(DELTAS_AT_ONCE);
        let rate = self.archive.settings().backfill_bytes_per_s.max(1) as f64;
        let mut due = Instant::now();
        while let Some(next) = fetched.next().await {
            let Some(batch) = next? else { return Ok(false) };
            let (signed, bytes) = (batch.published.signed, batch.bytes());
            if !self.archive.would_keep(&signed, Some(bytes)).await.map_err(unusable)? {
                reached!("backfill: the archive has no room for older batches");
                return Ok(false);
            }
            *self.server.rounds.copying.lock() = Some(batch.number());
            self.archive.fill(batch).await.map_err(|error| format!("has stopped: {error}"))?;
            reached!("backfill: copied a delta");
            due = Instant::now().max(due + Duration::from_secs_f64(bytes as f64 / rate));
            sleep_until(due).await;
        }
        Ok(true)
    }

    /// A holder that fails is asked last from then on.
    async fn fetch_delta(
        &self,
        signed: SignedHeader,
        holders: &Mutex<Vec<&Peer>>,
    ) -> Result<Batch, Lack> {
        let assets = self.archive.assets().expect("rounds begin once there is a head");
        let patience = Duration::from_millis(self.settings.request_ms);
        let (order, mut lack) = (holders.lock().clone(), Lack::new());
        for peer in order {
            match deltas::fetch(peer, signed, assets.clone(), self.workers, patience).await {
                Ok(batch) => return Ok(batch),
                Err(error) => {
                    lack = uncopied(&format!("batch {}", signed.header.batch), peer, error)
                }
            }
            reached!("backfill: a peer does not give a delta that it listed");
            holders.lock().sort_by_key(|holder| holder.name() == peer.name());
        }
        Err(lack)
    }

    async fn copy_cosignatures(&mut self, others: &[Answer]) -> Result<(), Lack> {
        let (cosignatures, roster) = (&self.server.cosignatures, self.transport.roster());
        let is_called = roster.feed_servers().any(|it| it.name == self.transport.name());
        self.server.latencies.set_indirect(!is_called);
        let (trust, mut earlier) = (cosignatures.trust(), std::mem::take(&mut self.merged.1));
        if !Arc::ptr_eq(&trust, &std::mem::replace(&mut self.merged.0, trust.clone())) {
            earlier.clear();
        }
        let (Some(oldest), Some(head)) = (self.archive.oldest(), self.archive.head()) else {
            return Ok(());
        };
        let own = cosignatures.group_sums().await.map_err(unusable)?;
        let mut outcome = Ok(());
        for (peer, inventory) in listing(others) {
            // Newest first, so that each goes straight to its place in memory or on disk.
            for (&first, &sum) in inventory.cosignatures.range(..=head.batch()).rev() {
                let kept = first.max(oldest)..(first + GROUP_BATCHES).min(head.batch() + 1);
                // Damage changes our own sum, and calls for another copy.
                let merged = (kept.start, kept.end, sum ^ own.get(&first).unwrap_or(&0));
                if kept.is_empty() || own.get(&first) == Some(&sum) {
                    continue;
                }
                if !earlier.contains(&merged) && !self.merged.1.contains(&merged) {
                    let copied = self.copy_group(peer, first, kept).await;
                    if copied.is_err() {
                        outcome = outcome.and(copied);
                        break;
                    }
                }
                self.merged.1.insert(merged);
            }
        }
        outcome.and(cosignatures.stored().await.map_err(unusable))
    }

    async fn copy_group(
        &self,
        peer: &Peer,
        first: BatchNumber,
        kept: Range<BatchNumber>,
    ) -> Result<(), Lack> {
        let path = Route::CosignatureGroup.with(&[&first]);
        let theirs = self.download(peer, &path, MAX_GROUP_BYTES).await;
        let theirs = theirs.and_then(|bytes| Cosignature::decode_joined(&bytes).map_err(malformed));
        let mut theirs = theirs.map_err(|error| uncopied("cosignatures", peer, error))?;
        let own = self.server.cosignatures.group(first).await.map_err(unusable)?;
        theirs.retain(|one| kept.contains(&one.batch) && !own.contains_key(&one.signature.0));
        if !theirs.is_empty() {
            reached!("backfill: copied cosignatures");
            theirs.sort_by_key(|one| std::cmp::Reverse(one.batch));
            let _only_sound_ones_are_kept = self.server.cosignatures.add(theirs).await;
            self.server.cosignatures.stored().await.map_err(unusable)?;
        }
        Ok(())
    }

    /// Nothing shows that evidence came from the member whom it names, so a relay may not fill a
    /// ledger node's disk with it.
    async fn copy_evidence(&self, others: &[Answer]) -> Result<(), Lack> {
        let (inbox, roster) = (&self.server.inbox, self.transport.roster());
        let is_relay = roster.named(self.transport.name()).is_some_and(|it| it.role == Role::Relay);
        let pause = Duration::from_millis(self.archive.settings().scrub_pause_ms);
        let unsound = inbox.scrub_evidence(self.transport.name(), pause).await.map_err(unusable)?;
        let mut own = BTreeSet::from_iter(inbox.evidence_names().await.map_err(unusable)?);
        own.retain(|name| !unsound.contains(name));
        let sources = others.iter().filter(|other| is_relay || other.role == Role::Ledger);
        for (peer, inventory) in listing(sources) {
            for name in &inventory.evidence {
                let member = member_of(name);
                // A relay halts on its own evidence, and an operator ends that by removing it.
                let would_halt = member == self.transport.name() && !unsound.contains(name);
                if would_halt || !is_plain(name) || own.contains(name) {
                    continue;
                }
                let path = Route::Evidence.with(&[name]);
                let encoded = match self.download(peer, &path, EVIDENCE_BYTES).await {
                    // Its copy is damaged, and another peer's may not be.
                    Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => continue,
                    // Kept, it would get a new name, and pass for sound.
                    Ok(encoded) if is_damaged(name, &encoded) => continue,
                    other => other.map_err(|error| uncopied("evidence", peer, error))?,
                };
                match inbox.keep_evidence(member, encoded.into()).await {
                    Err(refusal) if refusal.status.is_server_error() => {
                        return Err(unusable(refusal));
                    }
                    // Or else it is no evidence, or more than a feed server keeps.
                    _ => reached!("backfill: copied evidence"),
                }
                own.insert(name.clone());
            }
        }
        Ok(())
    }

    /// A slow peer gets long, but a silent one does not, since the whole round waits for it.
    async fn download(&self, peer: &Peer, path: &str, limit: usize) -> Result<Vec<u8>, CallError> {
        let silence = Duration::from_millis(self.settings.request_ms);
        let read = async {
            let (mut reply, mut whole) =
                (peer.get(path).timeout(silence).send().await?, Vec::new());
            while let Some(chunk) = reply.chunk(silence).await? {
                if whole.len() + chunk.len() > limit {
                    return Err(malformed(format!("over {limit} bytes")));
                }
                whole.extend_from_slice(&chunk);
            }
            Ok(whole)
        };
        timeout(TRANSFER_TIMEOUT, read).await.map_err(|_| CallError::TimedOut)?
    }
}

fn listing<'a>(others: impl IntoIterator<Item = &'a Answer>) -> Vec<(&'a Peer, &'a Inventory)> {
    let listed = |other: &'a Answer| match &other.holds {
        Knowledge::Has(inventory) => Some((&other.peer, inventory)),
        Knowledge::HasNone | Knowledge::Unknown => None,
    };
    others.into_iter().filter_map(listed).collect()
}

/// Whether a name that a peer gave is safe in a path and as a file's name.
fn is_plain(name: &str) -> bool {
    name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-.".contains(&byte))
}

fn uncopied(what: &str, peer: &Peer, error: CallError) -> Lack {
    format!("could not copy {what} from {}: {error}", peer.name())
}

fn unusable(error: impl std::fmt::Display) -> Lack {
    format!("cannot use its disk: {error}")
}
