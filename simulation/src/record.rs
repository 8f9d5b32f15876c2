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
use rootbook_wire::State;

use crate::books::Batch;

pub type SharedRecord = Arc<Mutex<Record>>;

#[derive(Default)]
pub struct Record {
    pub ledger_keys: Vec<PublicKey>,
    /// Each batch's header, and when it was first sent.
    pub headers: BTreeMap<u64, (SignedHeader, Duration)>,
    pub cosigned: BTreeMap<HeaderHash, u64>,
    pub submits: Vec<Submit>,
    pub proofs: Vec<Proved>,
    /// What each node last said of itself, and when it was asked.
    pub states: BTreeMap<String, (State, Duration)>,
    pub leader: Option<String>,
    /// Nodes whose process has ended by itself, and waits to be started again.
    pub ended: Vec<usize>,
    /// Batches that a proof server called too old, and the newest published one at the time.
    pub too_old: Vec<(u64, u64)>,
    /// The roots that nodes have reported, in hex.
    pub positions: BTreeSet<(u64, String)>,
    pub violations: Vec<String>,
    /// Of every byte sent, and its time. Two runs of one seed must agree on it.
    pub fingerprint: DefaultHasher,
}

#[derive(Debug)]
pub struct Submit {
    pub id: u64,
    pub after: Option<u64>,
    pub batch: Batch,
    pub began_at: Duration,
    /// What `submit` said.
    pub outcome: Outcome,
    /// What `outcome` said of its id, if that was asked after it began.
    pub fenced: Option<Outcome>,
}

impl Submit {
    pub fn answers(&self) -> impl Iterator<Item = &Outcome> {
        [&self.outcome].into_iter().chain(&self.fenced)
    }
}

pub struct Proved {
    pub asked_at: Duration,
    pub asked_batch: Option<u64>,
    pub entries: Vec<usize>,
    pub answer: ProofAnswer,
}

impl Record {
    pub fn overhear(&mut self, bytes: &[u8], now: Duration) {
        (bytes, now).hash(&mut self.fingerprint);
        for start in memchr::memmem::find_iter(bytes, b"RB") {
            if let Ok(signed) = SignedHeader::read(&mut Reader::new(&bytes[start..])) {
                self.see_header(signed, now);
            } else if let Ok(cosignature) = Cosignature::read(&mut Reader::new(&bytes[start..]))
                && !self.cosigned.contains_key(&cosignature.header)
                && cosignature.is_signed()
            {
                self.cosigned.insert(cosignature.header, cosignature.batch);
            }
        }
    }

    pub fn see_header(&mut self, signed: SignedHeader, now: Duration) {
        let batch = signed.header.batch;
        let known = self.headers.get(&batch).map(|known| known.0);
        if known == Some(signed) || !self.ledger_keys.iter().any(|key| signed.is_signed_by(key)) {
            return;
        }
        if known.is_some() {
            self.violations.push(format!("two headers were signed for batch {batch}"));
        }
        self.headers.entry(batch).or_insert((signed, now));
    }

    pub fn head(&self) -> u64 {
        self.headers.last_key_value().map_or(0, |(&batch, _)| batch)
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }
}
