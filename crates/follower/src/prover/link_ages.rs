//! Whether a link is still young enough, by more clocks than this server's own.
//!
//! A link is honoured only while every clock allows it, and is called expired only once they agree. In
//! between the answer is 503, since another server may know better. `journal/link-ages.md` has the design.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use rootbook_io::{Clock, Host};
use rootbook_replica::Reader;
use rootbook_rpc::{ClockReading, LinkTerms, Refusal, Transport, ledger_time};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::prover::checked_file;

pub const GET_ANOTHER: &str = "sign in to the exchange and ask for a new one";
pub const LEDGER_PATIENCE: Duration = Duration::from_millis(800);
const FILE: &str = "ended-links";
const LOOK_EVERY: Duration = Duration::from_secs(2);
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

struct Known {
    /// Most ledger nodes' time. Until they are heard, the latest that this server knew of at its start.
    second: ClockReading,
    /// The time that both had reached at the last look, once the ledger nodes have been heard.
    agreed: Option<ClockReading>,
    /// By the newest header. An old one says nothing more, since a ledger may be idle.
    past_ms: u64,
    /// The time of issue up to which links have ended, whatever any clock or setting says later.
    ended_ms: u64,
    /// Up to here, this server's last run may have ended them too.
    doubted_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    time_ms: u64,
    ended_ms: u64,
}

impl LinkAges {
    pub fn new(host: &Host) -> Self {
        Self { clock: host.clock.clone(), known: SetOnce::new() }
    }

    /// The age of a link that is current. It waits for the first look at the clocks.
    pub async fn of_current(&self, issued_ms: u64, terms: LinkTerms) -> Result<Duration, Refusal> {
        let shared = self.known.wait().await;
        let known = shared.read();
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
            Err(if ended_ms < latest { expired() } else { unsure() })
        } else if has_expired_by(if do_agree { latest } else { earliest }) {
            if known.agreed.is_some() {
                drop(known);
                shared.write().end_up_to(issued_ms);
            }
            Err(expired())
        } else if has_expired_by(latest) || issued_ms <= known.doubted_ms {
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
    pub fn trouble(&self) -> Option<String> {
        let known = self.known.get()?.read();
        let (earliest, latest) = known.bounds(self.clock.unix_ms());
        if known.ended_ms >= latest {
            return Some(format!(
                "the clocks have gone back, to before links that have ended, so it refuses new ones \
                 too. If they are right now, stop it and remove data/{FILE}"
            ));
        }
        (latest - earliest > WORKING_MS).then(|| {
            let seconds = (latest - earliest) / 1000;
            format!("its clock and the ledger's differ by {seconds} s, so it may refuse good links")
        })
    }

    /// Looks at the clocks, and saves what has ended, for as long as links expire.
    pub async fn keep(&self, host: &Host, transport: &Transport, reader: &Reader) -> Infallible {
        let sync = transport.record_sync();
        let first = OnceLock::new();
        loop {
            sync.until_links_expire().await;
            let theirs = ledger_time(transport, LEDGER_PATIENCE).await;
            let header_ms = reader.newest().map_or(0, |it| it.published().header().time_ms);
            let last_ms = sync.link_terms().map_or(u64::MAX, |terms| terms.last_ms);
            let look =
                |known: &mut Known| known.look(self.clock.unix_ms(), theirs, header_ms, last_ms);
            let saved = match self.known.get() {
                Some(known) => look(&mut known.write()),
                None => {
                    let saved = checked_file::read(host, FILE).await.unwrap_or_default();
                    let mut known = Known::from(&saved, self.clock.unix_ms());
                    let saved = look(&mut known);
                    let _nobody_else_sets_it = self.known.set(RwLock::new(known));
                    saved
                }
            };
            if let Err(error) = checked_file::write(host, FILE, &saved).await {
                first.get_or_init(|| tracing::warn!(%error, "cannot save which links have ended"));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Known {
    fn from(saved: &Saved, own_ms: u64) -> Self {
        Self {
            second: ClockReading::new(own_ms.max(saved.time_ms)),
            agreed: None,
            past_ms: 0,
            ended_ms: saved.ended_ms,
            doubted_ms: saved.ended_ms.saturating_add(UNSAVED_MS),
        }
    }

    /// The earliest and the latest that the time can be.
    fn bounds(&self, own_ms: u64) -> (u64, u64) {
        let second_ms = self.second.now_ms();
        (own_ms.min(second_ms), own_ms.max(second_ms).max(self.past_ms))
    }

    fn end_up_to(&mut self, issued_ms: u64) {
        self.ended_ms = self.ended_ms.max(issued_ms);
    }

    /// No one clock ends a link for good, or a moment's error would shut out every user until then.
    fn look(
        &mut self,
        own_ms: u64,
        theirs: Option<ClockReading>,
        header_ms: u64,
        last_ms: u64,
    ) -> Saved {
        self.past_ms = self.past_ms.max(header_ms.saturating_sub(WORKING_MS));
        let before = self.agreed;
        if let Some(theirs) = theirs {
            self.second = theirs;
        } else if self.second.now_ms() < self.past_ms {
            self.second = ClockReading::new(self.past_ms);
        }
        let second_ms = self.second.now_ms();
        self.agreed = theirs.or(before).map(|_| ClockReading::new(own_ms.min(second_ms)));
        // The one before counts too, in case the clocks have just gone back.
        for agreed in before.into_iter().chain(self.agreed) {
            self.end_up_to(agreed.now_ms().saturating_sub(last_ms));
        }
        Saved { time_ms: second_ms, ended_ms: self.ended_ms }
    }
}
