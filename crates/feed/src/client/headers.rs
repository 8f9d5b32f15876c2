//! Deciding whether the ledger signed a header, across changes of key, and noticing forks.

use std::sync::Arc;

use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Encoded, Evidence, Header, KeyId, Keyring, Published};
use rootbook_protocol::{SignedHeader, TrustError};
use rootbook_rpc::{Call, CallError, Peer, Role, Route};

use super::{FeedClient, FeedError, Miss, Sources, expect};
use crate::calls::MAX_LIST_BYTES;
use crate::frames::malformed;
use crate::{MAX_HEADERS, SEEN};

/// How many of the newest headers every later sighting is compared with.
const REMEMBERED: usize = 128;

impl FeedClient {
    /// Shows the newest header that we have seen, so that a ledger that has lost it halts.
    pub(super) fn with_newest_seen(&self, call: Call) -> Call {
        match self.newest_seen() {
            Some(signed) => call.header(SEEN, signed.to_string()),
            None => call,
        }
    }

    /// The newest validly signed header from any source.
    pub fn newest_seen(&self) -> Option<SignedHeader> {
        self.0.seen.lock().headers.last_key_value().map(|(_, signed)| *signed)
    }

    /// For a header that the caller had from the ledger itself. A relay whose chain ends there has
    /// followed no thief.
    pub fn vouch_for(&self, signed: SignedHeader) {
        self.0.seen.lock().vouched = Some(signed);
    }

    /// Adds a header that the caller has accepted, such as one from its own disk.
    pub fn remember(&self, signed: &SignedHeader) -> Result<(), Evidence> {
        let mut seen = self.0.seen.lock();
        let known = *seen.headers.entry(signed.header.batch).or_insert(*signed);
        if seen.headers.len() > REMEMBERED {
            seen.headers.pop_first();
        }
        if known.header != signed.header {
            drop(seen);
            let fork = Evidence::Fork(Box::new([known, *signed]));
            return if self.is_a_thiefs(&fork) { Ok(()) } else { Err(fork) };
        }
        seen.keys.insert((signed.header.key_id, signed.header.next_key));
        Ok(())
    }

    /// Whether a thief could have made it from headers, and the ledger is known to have gone on under
    /// another key. A follower that is on the thief's side still halts, since that header cannot follow its own.
    pub fn is_a_thiefs(&self, evidence: &Evidence) -> bool {
        let keyring = self.keyring();
        let is_in_use = |key| keyring.knows(key) && !keyring.is_retired(key);
        matches!(evidence, Evidence::Fork(_) | Evidence::BrokenLink(_) | Evidence::Incoherent(_))
            && evidence.could_be_a_thiefs(&keyring)
            && self.newest_seen().is_some_and(|newest| is_in_use(newest.header.key_id))
    }

    /// Whether a stolen key signed any, and a source may have followed the thief. No ledger node does.
    pub(crate) fn may_be_a_thiefs<'a>(
        &self,
        mut headers: impl Iterator<Item = &'a SignedHeader>,
    ) -> bool {
        let keyring = self.keyring();
        self.1 != Sources::Ledgers && headers.any(|signed| keyring.is_stolen(signed.header.key_id))
    }

    /// The trust file's keys, and those that they are known to have handed over to.
    pub fn keyring(&self) -> Keyring {
        let trust = self.0.trust.borrow().clone();
        let mut keyring = trust.keyring();
        // A signer was trusted when its header was accepted. Once a key is retired, that may have
        // been on a thief's word, so the trust file must lead to the signer afresh.
        let mut signers = trust.ledger_keys.iter().filter(|key| !key.only_certifies());
        let is_none_retired = signers.all(|key| key.last_batch.is_none());
        let mut named = Vec::from_iter(self.0.seen.lock().keys.iter().copied());
        while let Some(at) = named.iter().position(|it| is_none_retired || keyring.knows(it.0)) {
            let (signer, key) = named.swap_remove(at);
            keyring.introduce(signer, key);
        }
        keyring
    }

    /// From one to `count` headers in a row, each signed and linked to the one before.
    pub async fn headers(
        &self,
        from: BatchNumber,
        count: usize,
    ) -> Result<Vec<SignedHeader>, FeedError> {
        self.run_of_headers(from, count, false).await
    }

    /// The same, but at least two, so that a source which ends at `from` is passed over.
    pub async fn headers_beyond(
        &self,
        from: BatchNumber,
        count: usize,
    ) -> Result<Vec<SignedHeader>, FeedError> {
        self.ask(|source| async move {
            let run = self.headers_of(&source, from, count, false).await?;
            expect(run.len() > 1, "it has no later header")?;
            Ok(run)
        })
        .await
    }

    /// If it `may_skip`, the run can begin with any of those `count` headers. So they are
    /// [gone](FeedError::Gone) only if the sources have none of them.
    pub(crate) async fn run_of_headers(
        &self,
        from: BatchNumber,
        count: usize,
        may_skip: bool,
    ) -> Result<Vec<SignedHeader>, FeedError> {
        self.ask(|source| async move { self.headers_of(&source, from, count, may_skip).await })
            .await
    }

    async fn headers_of(
        &self,
        source: &Peer,
        from: BatchNumber,
        count: usize,
        may_skip: bool,
    ) -> Result<Vec<SignedHeader>, Miss> {
        let run = self.unchecked_headers(source, from, count, may_skip).await?;
        self.check_signed(source, &run[0]).await?;
        let keyring = self.keyring();
        let check = move || check_run(keyring, &run).map(|()| run);
        let run = self.0.workers.run(Lane::Background, check).await?;
        run.iter().try_for_each(|signed| self.remember(signed)).map_err(Miss::Ledger)?;
        Ok(run)
    }

    /// The header of `batch` that `later` descends from. Hashes settle that, so it checks no signature,
    /// and costs 361 bytes and one hash for each batch between them.
    pub async fn ancestor(&self, later: Header, batch: BatchNumber) -> Result<Header, FeedError> {
        let mut known = later;
        while batch < known.batch {
            let first = batch.max(known.batch.saturating_sub(MAX_HEADERS as u64));
            let step = |source| async move { Ok(self.ancestor_at(&source, known, first).await?) };
            known = self.ask(step).await?;
        }
        Ok(known)
    }

    async fn ancestor_at(
        &self,
        source: &Peer,
        later: Header,
        batch: BatchNumber,
    ) -> Result<Header, CallError> {
        let mut run = Vec::new();
        while let next = batch + run.len() as u64
            && next < later.batch
        {
            let count = (later.batch - next) as usize;
            run.extend(self.unchecked_headers(source, next, count, false).await?);
        }
        run.iter().try_rfold(later, |next, signed| {
            expect(next.previous == signed.header.hash(), "its headers are of another history")?;
            Ok(signed.header)
        })
    }

    /// The headers that changed the ledger's key, oldest first, as far as one source knows them.
    pub async fn handovers(&self) -> Result<Vec<SignedHeader>, FeedError> {
        self.ask(|source| async move { self.learn_handovers(&source).await }).await
    }

    /// The same, from a source that has seen the change to `header`'s key.
    pub async fn handovers_to(&self, header: &Header) -> Result<Vec<SignedHeader>, FeedError> {
        self.ask(|source| async move {
            let handovers = self.learn_handovers(&source).await?;
            let first = match handovers.first() {
                Some(first) => *first,
                None => self.unchecked_header(&source, BatchNumber::GENESIS).await?,
            };
            let later_keys = handovers.iter().map(|handover| handover.header.next_key.id());
            let has_seen_it =
                later_keys.chain([first.header.key_id]).any(|key| key == header.key_id);
            expect(has_seen_it, "it has not seen the change of key")?;
            Ok(handovers)
        })
        .await
    }

    /// Decodes a `Published` that the ledger signed, and that contradicts none seen lately.
    pub(super) async fn accept(&self, source: &Peer, bytes: &[u8]) -> Result<Arc<Published>, Miss> {
        let published = Published::decode(bytes).map_err(malformed)?;
        self.check_signed(source, &published.signed).await?;
        self.0.mute.lock().remove(source.name());
        Ok(Arc::new(published))
    }

    pub(super) async fn check_signed(
        &self,
        source: &Peer,
        signed: &SignedHeader,
    ) -> Result<(), Miss> {
        let is_seen = self.0.seen.lock().headers.get(&signed.header.batch) == Some(signed);
        if !(is_seen && self.keyring().knows(signed.header.key_id)) {
            self.check_signature(source, signed).await?;
            self.require_not_misled(source, signed.header.key_id).await?;
        }
        self.remember(signed).map_err(Miss::Ledger)
    }

    async fn check_signature(&self, source: &Peer, signed: &SignedHeader) -> Result<(), Miss> {
        if self.keyring().check(signed).is_err() {
            self.learn_handovers(source).await?;
            self.keyring().check(signed).map_err(malformed)?;
        }
        Ok(())
    }

    /// A stolen key's headers are trusted up to its last batch, and a relay with an old trust file
    /// may be serving a thief's. A thief can sign a handover too, but no chain of theirs reaches a
    /// header under a sound key.
    async fn require_not_misled(&self, source: &Peer, signer: KeyId) -> Result<(), Miss> {
        let is_relay = || {
            let roster = self.0.transport.roster();
            roster.named(source.name()).is_some_and(|member| member.role == Role::Relay)
        };
        let asked = || (source.name().to_owned(), signer);
        if !self.keyring().is_stolen(signer)
            || !is_relay()
            || self.0.seen.lock().left_behind.contains(&asked())
        {
            return Ok(());
        }
        let bytes = self.get(source, Route::Head.path()).bytes(MAX_LIST_BYTES).await?;
        let head = Published::decode(&bytes).map_err(malformed)?.signed;
        self.check_signature(source, &head).await?;
        let is_past = !self.keyring().is_stolen(head.header.key_id);
        let is_vouched = self.0.seen.lock().vouched.is_some_and(|it| it.header == head.header);
        expect(
            is_past || is_vouched,
            "its newest batch is under a stolen key, so its chain may be a thief's",
        )?;
        self.0.seen.lock().left_behind.insert(asked());
        Ok(())
    }

    async fn learn_handovers(&self, source: &Peer) -> Result<Vec<SignedHeader>, Miss> {
        let call = self.get(source, Route::Handovers.path());
        let bytes = call.bytes(MAX_HEADERS * SignedHeader::BYTES).await?;
        let handovers = SignedHeader::decode_joined(&bytes).map_err(malformed)?;
        let keyring = self.keyring();
        let check = move || {
            let keyring = keyring.after(&handovers)?;
            // Those under a key older than the trust file cannot be checked, and teach nothing.
            let signed = handovers.iter().filter(|handover| keyring.check(handover).is_ok());
            Ok::<_, TrustError>((signed.copied().collect::<Vec<_>>(), handovers))
        };
        let (signed, all) = self.0.workers.run(Lane::Compute, check).await.map_err(malformed)?;
        signed.iter().try_for_each(|handover| self.remember(handover)).map_err(Miss::Ledger)?;
        Ok(all)
    }

    pub(super) async fn unchecked_header(
        &self,
        source: &Peer,
        batch: BatchNumber,
    ) -> Result<SignedHeader, CallError> {
        Ok(self.unchecked_headers(source, batch, 1, false).await?[0])
    }

    async fn unchecked_headers(
        &self,
        source: &Peer,
        from: BatchNumber,
        count: usize,
        may_skip: bool,
    ) -> Result<Vec<SignedHeader>, CallError> {
        let (count, skip) = (count.clamp(1, MAX_HEADERS), if may_skip { "&skip=true" } else { "" });
        let path = format!("{}?from={from}&count={count}{skip}", Route::Headers.path());
        let bytes = self.get(source, &path).bytes(count * SignedHeader::BYTES).await?;
        let run = SignedHeader::decode_joined(&bytes).map_err(malformed)?;
        let skipped = run.first().and_then(|first| first.header.batch.checked_since(from));
        let places = skipped.filter(|_| may_skip).unwrap_or(0)..count as u64;
        let held = run.iter().map(|signed| signed.header.batch.checked_since(from));
        let is_in_place = held.eq(places.take(run.len()).map(Some));
        expect(!run.is_empty() && is_in_place, "they are other headers")?;
        Ok(run)
    }
}

/// Checks every header after the first.
fn check_run(mut keyring: Keyring, run: &[SignedHeader]) -> Result<(), Miss> {
    for pair in run.windows(2) {
        keyring.introduce(pair[0].header.key_id, pair[0].header.next_key);
        keyring.check(&pair[1]).map_err(malformed)?;
        if pair[1].header.check_follows(&pair[0].header).is_err() {
            return Err(Miss::Ledger(Evidence::BrokenLink(Box::new([pair[0], pair[1]]))));
        }
    }
    Ok(())
}
