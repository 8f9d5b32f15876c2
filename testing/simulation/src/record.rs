//! All that clients sent and got back, and every signed header that crossed the network.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_client::submit::Outcome;
use rootbook_protocol::{
    Cosignature, Encoded, HeaderHash, ProofAnswer, PublicKey, Reader, SignedHeader,
};
use rootbook_rpc::State;

use crate::books::Batch;
use crate::machine::now;

pub type SharedRecord = Arc<Mutex<Record>>;

#[derive(Default)]
pub struct Record {
    pub ledger_keys: Vec<PublicKey>,
    /// Each batch's header, and when it was first sent.
    pub headers: BTreeMap<u64, (SignedHeader, Duration)>,
    /// The first header that was not its batch's only one. The run ends with it.
    pub second_header: Option<SignedHeader>,
    pub cosigned: BTreeMap<HeaderHash, u64>,
    /// The newest batch that each auditor has cosigned since its disk was last put back.
    pub cosigners: BTreeMap<String, u64>,
    /// The newest batch whose header each running process has sent.
    pub shown: BTreeMap<String, u64>,
    /// Until when each process was down, or hard to reach.
    pub disturbed: BTreeMap<String, Duration>,
    /// When each ledger node's disk was first seen to hold a contradiction.
    pub contradicted: BTreeMap<String, Duration>,
    /// Ledger nodes that may have forgotten a promise, and from when they may be found to have
    /// made up for it. Every promise holds while these are a minority.
    pub forgetful: BTreeMap<String, Duration>,
    /// Likewise, workers that may lack their slices. They have promised nothing.
    lacking_slices: BTreeMap<String, Duration>,
    /// Nodes whose disk was ever emptied.
    pub wiped: BTreeSet<String>,
    /// Those, and nodes whose disk was ever rolled back.
    pub replaced: BTreeSet<String>,
    pub losses: Vec<Loss>,
    /// Nodes that a fault may have robbed of something that they had stored.
    pub harmed: BTreeSet<String>,
    /// Machines that are on, with nothing listening. Any other whose process is down is silent.
    pub vacant: BTreeSet<String>,
    /// Nodes that somebody is about to show the newest header.
    pub to_show: Vec<String>,
    pub submits: Vec<Submit>,
    pub proofs: Vec<Proved>,
    /// What each node last said of itself, and when it was asked.
    pub states: BTreeMap<String, (State, Duration)>,
    pub leader: Option<String>,
    /// Batches that a proof server called too old, and the newest published one at the time.
    pub too_old: Vec<(u64, u64)>,
    /// The roots that nodes have reported, in hex.
    pub positions: BTreeSet<(u64, String)>,
    pub violations: Vec<String>,
    /// Of every byte sent, and its time. Two runs of one seed must agree on it.
    pub fingerprint: DefaultHasher,
}

/// Most ledger nodes have old, empty or damaged disks at once, which voids most promises.
pub struct Loss {
    pub at: Duration,
    pub restarted_at: Duration,
    /// No disk has gone back to before the ledger knew that it had followers.
    pub was_followed: bool,
    /// The same for a full set of cosigners.
    pub was_audited: bool,
}

#[derive(Clone, Debug)]
pub struct Submit {
    pub id: u64,
    pub after: Option<u64>,
    pub batch: Batch,
    pub began_at: Duration,
    /// `None` while the batch is open, and for ever if it was abandoned.
    pub closed_at: Option<Duration>,
    /// What `submit` said.
    pub outcome: Outcome,
    /// What `outcome` said of its id, if that was asked after it began.
    pub fenced: Option<Outcome>,
    /// Whether `outcome` was called, answered or not.
    pub is_asked: bool,
    pub answered_at: Duration,
    /// The newest batch that its sender knew to be saved.
    pub knew: u64,
}

impl Submit {
    /// A whole batch that is handed over now.
    pub fn new(id: u64, after: Option<u64>, batch: Batch) -> Self {
        let outcome = Outcome::Unknown { cause: "no answer yet".into() };
        let (fenced, is_asked, knew) = Default::default();
        Self {
            id,
            after,
            batch,
            began_at: now(),
            closed_at: Some(now()),
            outcome,
            fenced,
            is_asked,
            answered_at: now(),
            knew,
        }
    }

    pub fn is_saved(&self) -> bool {
        self.answers().any(|answer| matches!(answer, Outcome::Saved { .. }))
    }

    pub fn is_unsettled(&self) -> bool {
        self.closed_at.is_some()
            && self.answers().all(|answer| matches!(answer, Outcome::Unknown { .. }))
    }

    pub fn answers(&self) -> impl Iterator<Item = &Outcome> {
        [&self.outcome].into_iter().chain(&self.fenced)
    }
}

pub struct Proved {
    pub asked_at: Duration,
    pub answered_at: Duration,
    pub asked_batch: Option<u64>,
    pub entries: Vec<usize>,
    pub answer: ProofAnswer,
}

impl Record {
    /// Gives the submit's place.
    pub fn begin(&mut self, submit: Submit) -> usize {
        self.submits.push(submit);
        self.submits.len() - 1
    }

    pub fn answer(&mut self, place: usize, note: impl FnOnce(&mut Submit)) {
        let submit = &mut self.submits[place];
        note(submit);
        submit.answered_at = now();
        tracing::info!("{submit:?}");
    }

    /// The last that is known to be saved, and the last that was used.
    pub fn last_ids(&self) -> (u64, u64) {
        let last = |wanted: fn(&Submit) -> bool| {
            self.submits.iter().filter(|it| wanted(it)).map(|it| it.id).max().unwrap_or(0)
        };
        (last(Submit::is_saved), last(|_| true))
    }

    pub fn disturb(&mut self, name: &str, until: Duration) {
        let disturbed = self.disturbed.entry(name.to_owned()).or_default();
        *disturbed = until.max(*disturbed);
    }

    /// Counts a ledger node as forgetful until it is ready after `until`, unless that would make
    /// more than `most` of them.
    pub fn may_forget(&mut self, name: &str, until: Duration, most: usize) -> bool {
        spoil(&mut self.forgetful, &self.states, name, until, most)
    }

    /// The same for a worker. All of one ledger node's count as one. Only the ledger's recovery
    /// rests on the limit, so there is none once that is void.
    pub fn may_lose_slices(&mut self, name: &str, until: Duration, most: usize) -> bool {
        self.has_lost_most() || spoil(&mut self.lacking_slices, &self.states, name, until, most)
    }

    /// Whether there is no need to run on.
    pub fn is_decided(&self) -> bool {
        self.second_header.is_some() || !self.violations.is_empty()
    }

    pub fn has_lost_most(&self) -> bool {
        !self.losses.is_empty()
    }

    /// Whether the ledger must still know at `to` what it knew at `from`.
    pub fn must_remember(&self, from: Duration, to: Duration) -> bool {
        !self.losses.iter().any(|loss| (from..=to).contains(&loss.at))
    }

    pub fn overhear(&mut self, sender: &str, bytes: &[u8]) {
        (bytes, now()).hash(&mut self.fingerprint);
        let raise = |newest: &mut BTreeMap<String, u64>, batch: u64| {
            let known = newest.entry(sender.to_owned()).or_default();
            *known = batch.max(*known);
        };
        for signed in find::<SignedHeader>(bytes).chain(headers_in_hex(bytes)) {
            if self.see_header(signed) {
                raise(&mut self.shown, signed.header.batch);
            }
        }
        for cosignature in find::<Cosignature>(bytes) {
            if self.cosigned.contains_key(&cosignature.header) || cosignature.is_signed() {
                self.cosigned.insert(cosignature.header, cosignature.batch);
                if sender.starts_with("auditor") {
                    raise(&mut self.cosigners, cosignature.batch);
                }
            }
        }
    }

    pub fn read_headers(&mut self, bytes: &[u8]) {
        find(bytes).for_each(|signed| _ = self.see_header(signed));
    }

    /// Gives whether it is its batch's first header.
    pub fn see_header(&mut self, signed: SignedHeader) -> bool {
        let (batch, next_key) = (signed.header.batch, signed.header.next_key);
        let known = self.headers.get(&batch).map(|known| known.0);
        if known == Some(signed) || !self.ledger_keys.iter().any(|key| signed.is_signed_by(key)) {
            return known == Some(signed);
        }
        if !self.ledger_keys.contains(&next_key) {
            self.ledger_keys.push(next_key);
        }
        match known {
            Some(_) => _ = self.second_header.get_or_insert(signed),
            None => _ = self.headers.insert(batch, (signed, now())),
        }
        known.is_none()
    }

    pub fn head(&self) -> u64 {
        self.headers.last_key_value().map_or(0, |(&batch, _)| batch)
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }
}

/// The ledger node that a worker belongs to. Any other name stands for itself.
pub fn head_of(name: &str) -> &str {
    name.split_once("-worker-").map_or(name, |(head, _)| head)
}

fn spoil(
    spoiled: &mut BTreeMap<String, Duration>,
    states: &BTreeMap<String, (State, Duration)>,
    name: &str,
    until: Duration,
    most: usize,
) -> bool {
    spoiled
        .retain(|name, since| !matches!(states.get(name), Some((State::Ready, at)) if at > since));
    let others = spoiled.keys().map(|other| head_of(other)).filter(|other| *other != head_of(name));
    let is_allowed = BTreeSet::from_iter(others).len() < most;
    if is_allowed {
        let since = spoiled.entry(name.to_owned()).or_default();
        *since = until.max(*since);
    }
    is_allowed
}

/// Every encoding starts with these bytes.
const MAGIC: &[u8] = b"RB";

fn find<T: Encoded>(bytes: &[u8]) -> impl Iterator<Item = T> {
    let read = |start| T::read(&mut Reader::new(&bytes[start..])).ok();
    memchr::memmem::find_iter(bytes, MAGIC).filter_map(read)
}

fn headers_in_hex(bytes: &[u8]) -> impl Iterator<Item = SignedHeader> {
    let read = |start| {
        let digits = bytes[start..].split(|byte| !byte.is_ascii_hexdigit()).next()?;
        SignedHeader::decode(&hex::decode(digits).ok()?).ok()
    };
    memchr::memmem::find_iter(bytes, b"5242").filter_map(read)
}
