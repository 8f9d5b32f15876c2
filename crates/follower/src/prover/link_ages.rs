//! Whether a link is still young enough, by more clocks than this server's own.
//!
//! A link is honoured only while every clock allows it, and is called expired only once they agree. In
//! between the answer is 503, since another server may know better. `journal/link-ages.md` has the design.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rootbook_io::{Clock, Host};
use rootbook_replica::Reader;
use rootbook_rpc::{ClockReading, LinkTerms, Refusal, Transport, ledger_time};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::prover::checked_file;
use crate::prover::link_lease::{LEDGER_PATIENCE, LinkLease};

pub const GET_ANOTHER: &str = "sign in to the exchange and ask for a new one";
const FILE: &str = "ended-links";
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Saving a later record may take long, and the look does not wait for that.
const CONFIRMING_PATIENCE: Duration = Duration::from_secs(1);
/// How much later than its file's times a server can have gone on, given a disk that works.
const UNSAVED_MS: u64 = 4_000;
/// Clocks that are this close agree.
const CLOSE_MS: u64 = 1_000;
/// How far a header's time can be past the ledger's clocks. A clock that is further out is reported.
const WORKING_MS: u64 = 5_000;
/// An issuer whose clock is further ahead would make links that last too long.
const MOST_AHEAD_MS: u64 = 60_000;

pub struct LinkAges {
    clock: Arc<dyn Clock>,
    known: SetOnce<RwLock<Known>>,
}

#[derive(Clone, Copy)]
struct Known {
    /// Most ledger nodes' time. Until they are heard, the latest that this server knew of at its start.
    second: ClockReading,
    /// The time that both had reached at the last look, once the ledger nodes have been heard.
    agreed: Option<ClockReading>,
    /// The machine restarted with its clock behind, so any time may have passed. The ledger can tell.
    is_adrift: bool,
    /// The latest of those.
    reached_ms: u64,
    /// By the newest header, or as far as the last run may have come. An old header says nothing more,
    /// since a ledger may be idle.
    past_ms: u64,
    /// The time of issue up to which links have ended, whatever any clock or setting says later.
    ended_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    second_ms: u64,
    uptime: Option<(Vec<u8>, Duration)>,
    is_adrift: bool,
    reached_ms: u64,
    ended_ms: u64,
}

impl LinkAges {
    pub fn new(host: &Host) -> Self {
        Self { clock: host.clock.clone(), known: SetOnce::new() }
    }

    /// The age of a link that is current. It waits for the first look at the clocks.
    pub async fn of_current(&self, issued_ms: u64, terms: LinkTerms) -> Result<Duration, Refusal> {
        let known = *self.known.wait().await.read();
        let own_ms = self.clock.unix_ms();
        let (earliest, latest) = known.bounds(own_ms);
        let do_agree = latest - earliest <= CLOSE_MS;
        let ended_ms = known.ended_ms.max(terms.ended_ms);
        let has_expired_by = |now_ms: u64| now_ms.saturating_sub(issued_ms) >= terms.last_ms;
        let expired = || Refusal::unauthorized(format!("this link has expired: {GET_ANOTHER}"));
        let unsure = || {
            Refusal::unavailable(
                "this proof server cannot tell the link's age, since clocks differ",
            )
        };
        if issued_ms <= ended_ms {
            // If all clocks have gone back so far, a new link looks just like an ended one.
            Err(if ended_ms < own_ms.max(known.second.now_ms()) { expired() } else { unsure() })
        } else if has_expired_by(if do_agree { latest } else { earliest }) {
            Err(expired())
        } else if has_expired_by(latest) || known.is_adrift {
            Err(unsure())
        } else if issued_ms <= latest.saturating_add(MOST_AHEAD_MS) {
            Ok(Duration::from_millis(latest.saturating_sub(issued_ms)))
        } else if do_agree {
            Err(Refusal::unauthorized(format!(
                "this link is dated in the future, so it is damaged or one of the exchange's clocks \
                 is wrong: {GET_ANOTHER}"
            )))
        } else {
            Err(unsure())
        }
    }

    /// For the server's status.
    pub fn trouble(&self, terms: LinkTerms) -> Option<String> {
        let known = self.known.get()?.read();
        let (earliest, latest) = known.bounds(self.clock.unix_ms());
        if terms.ended_ms > latest.saturating_add(WORKING_MS) {
            return Some(
                "links were ended up to a time that is still to come, so it refuses new ones too. If \
                 the clocks are right now, give `links --last` with `forever --revive-ended`, and \
                 then with the time"
                    .into(),
            );
        }
        (latest - earliest > WORKING_MS).then(|| {
            let seconds = (latest - earliest) / 1000;
            format!(
                "its clock and the ledger's differ by {seconds} s, or have gone back, so it may refuse \
                 good links. If this lasts once they are right, stop it and remove data/{FILE}"
            )
        })
    }

    /// Looks at the clocks, and saves what has ended, for as long as links expire.
    pub async fn keep(
        &self,
        host: &Host,
        transport: &Transport,
        lease: &LinkLease,
        reader: &Reader,
    ) -> Infallible {
        let sync = transport.record_sync();
        let header_ms = || reader.newest().map_or(0, |it| it.published().header().time_ms);
        let mut has_warned = false;
        sync.until_links_expire().await;
        let saved = checked_file::read(host, FILE).await.unwrap_or_default();
        let mut known = Known::from(&saved, header_ms(), &*self.clock);
        loop {
            let theirs = ledger_time(transport, LEDGER_PATIENCE).await;
            known.look(self.clock.unix_ms(), theirs, header_ms());
            // Only by a setting that still held after that time. Under one that has been made longer, it
            // would end links that were issued since.
            if let Some(agreed_ms) = theirs.and(known.agreed).map(ClockReading::now_ms)
                && timeout(CONFIRMING_PATIENCE, lease.has_newest_record()).await == Ok(true)
                && let Some(terms) = sync.link_terms()
            {
                known.ended_ms = known.ended_ms.max(agreed_ms.saturating_sub(terms.last_ms));
            }
            if self.known.set(RwLock::new(known)).is_err() {
                *self.known.wait().await.write() = known;
            }
            if let Err(error) = checked_file::write(host, FILE, &known.saved(&*self.clock)).await
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "cannot save which links have ended");
            }
            sleep(LOOK_EVERY).await;
            sync.until_links_expire().await;
        }
    }
}

impl Known {
    fn from(saved: &Saved, header_ms: u64, clock: &dyn Clock) -> Self {
        // Unless the machine has restarted too, its stopwatch says how long ago that was.
        let away = saved.uptime.as_ref().zip(clock.uptime()).and_then(|((name, then), now)| {
            now.elapsed.checked_sub(*then).filter(|_| now.clock_name == *name)
        });
        let passed_ms = saved.reached_ms.max(header_ms);
        let second_ms = match away {
            Some(away) => saved.second_ms.saturating_add(away.as_millis() as u64),
            None => saved.second_ms.max(clock.unix_ms()),
        };
        Self {
            second: ClockReading::new(second_ms),
            agreed: None,
            is_adrift: away.map_or(clock.unix_ms() + WORKING_MS < passed_ms, |_| saved.is_adrift),
            reached_ms: saved.reached_ms,
            past_ms: saved.reached_ms.saturating_add(UNSAVED_MS),
            ended_ms: saved.ended_ms,
        }
    }

    fn saved(&self, clock: &dyn Clock) -> Saved {
        Saved {
            second_ms: self.second.now_ms(),
            uptime: clock.uptime().map(|it| (it.clock_name, it.elapsed)),
            is_adrift: self.is_adrift,
            reached_ms: self.reached_ms,
            ended_ms: self.ended_ms,
        }
    }

    /// The earliest and the latest that the time can be.
    fn bounds(&self, own_ms: u64) -> (u64, u64) {
        let second_ms = self.second.now_ms();
        (own_ms.min(second_ms), own_ms.max(second_ms).max(self.past_ms).max(self.reached_ms))
    }

    /// No one clock ends a link for good, or a moment's error would shut out every user until then.
    fn look(&mut self, own_ms: u64, theirs: Option<ClockReading>, header_ms: u64) {
        let header_ms = header_ms.saturating_sub(WORKING_MS);
        self.past_ms = self.past_ms.max(header_ms);
        if let Some(theirs) = theirs {
            (self.second, self.is_adrift) = (theirs, false);
        } else if self.second.now_ms() < header_ms {
            self.second = ClockReading::new(header_ms);
        }
        let (before, second_ms) = (self.agreed, self.second.now_ms());
        self.agreed = theirs.or(before).map(|_| ClockReading::new(own_ms.min(second_ms)));
        // The one before counts too, in case the clocks have just gone back.
        let times = before.into_iter().chain(self.agreed).map(ClockReading::now_ms);
        self.reached_ms = times.fold(self.reached_ms, u64::max);
    }
}
