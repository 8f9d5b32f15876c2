//! Follows a batch from its close to a proof that a user can rely on, and on to the last auditor.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_protocol::{Attested, BatchNumber, Cosignature, TrustError};

use super::shared::Shared;
use crate::oracle::Failure;

/// How long one proof server may keep us waiting before we ask the next.
const TURN: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A batch that this gives up on stays in [`Shared::waiting`], and is counted when the run ends.
pub async fn follow(shared: Arc<Shared>, batch: BatchNumber) {
    let mut watch = Watch { shared: &shared, batch, cosigned: false, wanted: 0 };
    watch.wanted = shared.oracle.trust.require.iter().map(|one| one.at_least).max().unwrap_or(0);
    let mut servers = Vec::from_iter(&shared.servers);
    servers.rotate_left(batch.0 as usize % shared.servers.len());
    servers.sort_by_cached_key(|server| server.is_passed_over());
    for (tried, server) in servers.iter().cycle().enumerate() {
        // As a user's client does. The last is waited for, since all may be only busy.
        let next = servers.get(tried + 1).copied();
        let turn = tokio::select! {
            biased;
            turn = watch.turn(server) => turn,
            () = server.until_left_for(next), if next.is_some() => continue,
        };
        match turn {
            Ok(true) | Err(Failure::Fetch(FetchError::TooOld(_))) => return,
            Err(Failure::Wrong(what)) => return shared.record(|tally| tally.wrong(what)),
            Ok(false) => {}
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

struct Watch<'a> {
    shared: &'a Shared,
    batch: BatchNumber,
    cosigned: bool,
    /// How many cosigners to wait for next.
    wanted: usize,
}

impl Watch<'_> {
    /// Asks one server for as long as it makes progress. Says whether all is done.
    async fn turn(&mut self, server: &ProofServer) -> Result<bool, Failure> {
        let Self { shared, batch, .. } = *self;
        let close = shared.schedule.close_of(batch);
        loop {
            let attested = server.root(Some(batch), self.wanted, TURN).await?;
            let is_trusted = self.check(&attested).map_err(Failure::Wrong)?;
            if is_trusted && !self.cosigned {
                shared.oracle.prove(server, Some(batch), &shared.telling_slots(batch, 1)).await?;
                shared.record(|tally| tally.cosigned.record(close.elapsed()));
                shared.proved_at.lock().insert(batch, Instant::now());
                shared.waiting.lock().cosigned.remove(&batch);
                self.cosigned = true;
            }
            let missing = self.missing_auditors(&attested);
            if self.cosigned && missing == 0 {
                shared.record(|tally| tally.audited.record(close.elapsed()));
                shared.waiting.lock().audited.remove(&batch);
                // The checker's turn comes after the times are taken, which are a user's.
                return match shared.oracle.is_cosigned(batch, &attested).map_err(Failure::Wrong)? {
                    false if is_trusted => Err(Failure::Wrong(format!(
                        "batch {batch} was trusted with too few cosigners"
                    ))),
                    _ => Ok(true),
                };
            }
            let held =
                shared.oracle.trust.cosigners(&attested.header.header, &attested.cosignatures);
            let timed_out = held < self.wanted;
            self.wanted = match (self.cosigned, timed_out) {
                (true, _) => shared.live_auditors().len().max(held + 1),
                (false, true) => self.wanted,
                // Enough in number, but not of the kinds that the trust file demands.
                (false, false) => held + 1,
            };
            if timed_out {
                return Ok(false);
            }
        }
    }

    /// Checks every signature as a user's client does, and says whether there are enough.
    fn check(&self, attested: &Attested) -> Result<bool, String> {
        self.shared.oracle.observe_header(self.batch, attested)?;
        match self.shared.oracle.trust.check(attested) {
            Ok(_) => Ok(true),
            Err(TrustError::TooFewCosigners { .. }) => Ok(false),
            Err(error) => Err(format!("batch {}: {error}", self.batch)),
        }
    }

    fn missing_auditors(&self, attested: &Attested) -> usize {
        let trust = &self.shared.oracle.trust;
        let is_missing = |name: &&String| {
            let is_own = |one: &&Cosignature| {
                trust.auditor_of(one).is_some_and(|auditor| auditor.name == **name)
            };
            let ranges = attested.cosignatures.iter().filter(is_own).map(|one| Some(one.slices));
            attested.header.header.slicing.gap(ranges).is_some()
        };
        self.shared.live_auditors().iter().filter(is_missing).count()
    }
}
