//! The one history that every signed header, from whatever source, must belong to.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use serde::Deserialize;

use super::{Report, Rule};
use crate::{
    event::{Answer, Event, Submit, Time},
    spec::{self, Cosignature, Hash, Header, SIGNED_HEADER_BYTES},
};

#[derive(Deserialize)]
pub struct Trust {
    ledger: String,
    ledger_keys: Vec<Member>,
    pub auditors: Vec<Member>,
    require: Vec<Requirement>,
}

#[derive(Deserialize)]
pub struct Member {
    key: String,
    form: Option<String>,
}

#[derive(Deserialize)]
struct Requirement {
    at_least: usize,
    #[serde(default)]
    open: bool,
}

#[derive(Deserialize)]
pub struct Attested {
    header: String,
    handovers: Vec<String>,
    cosignatures: Vec<String>,
}

pub struct Chain {
    pub trust: Trust,
    /// The trust file's ledger keys, and then those that were handed over to.
    pub keys: Vec<Hash>,
    pub headers: Vec<Header>,
    /// For each batch, when it or a later one was first seen to be published.
    pub seen_at: Vec<Time>,
}

impl Chain {
    pub fn assemble(story: &[Event], trust: &str, report: &mut Report) -> Result<Self> {
        let trust: Trust = serde_json::from_str(trust)?;
        let keys = trust.ledger_keys.iter().map(|key| Hash::from_hex(&key.key));
        let keys = keys.collect::<Result<_, _>>()?;
        let mut chain = Self { trust, keys, headers: Vec::new(), seen_at: Vec::new() };
        for (batch, (header, seen_at)) in gather(story, report) {
            if batch != chain.headers.len() as u64 {
                report.breach(Rule::HeaderMissing, format!("the one before batch {batch}"));
                break;
            }
            chain.extend(header, seen_at, report);
        }
        ensure!(!chain.headers.is_empty(), "the record holds no genesis header");
        for batch in (1..chain.seen_at.len()).rev() {
            chain.seen_at[batch - 1] = chain.seen_at[batch - 1].min(chain.seen_at[batch]);
        }
        Ok(chain)
    }

    fn extend(&mut self, header: Header, seen_at: Time, report: &mut Report) {
        let batch = header.batch;
        if hex::encode(header.ledger) != self.trust.ledger
            || !self.is_signed(&header.signed, header.key_id)
        {
            report.breach(Rule::UntrustedHeader, format!("batch {batch}"));
        }
        if self.headers.last().is_some_and(|last| !header.follows(last)) {
            report.breach(Rule::BrokenLink, format!("batch {batch}"));
        }
        if spec::key_id(&header.next_key) != header.key_id {
            report.count("handovers", 1);
            self.keys.push(header.next_key);
        }
        self.headers.push(header);
        self.seen_at.push(seen_at);
    }

    pub fn is_signed(&self, bytes: &[u8], key_id: [u8; 8]) -> bool {
        self.keys.iter().any(|key| spec::key_id(key) == key_id && spec::is_signed(bytes, key))
    }

    pub fn newest(&self) -> u64 {
        self.headers.len() as u64 - 1
    }

    pub fn header(&self, batch: u64) -> Result<&Header> {
        self.headers.get(batch as usize).with_context(|| format!("batch {batch} has no header"))
    }

    pub fn header_of_id(&self, id: u64) -> Option<&Header> {
        self.headers.iter().find(|header| header.id == id)
    }

    /// The newest batch that had certainly been published by then.
    pub fn known_at(&self, time: Time) -> u64 {
        self.seen_at.partition_point(|&seen| seen < time).saturating_sub(1) as u64
    }

    /// The keys that cosigned `batch`, each with whether it did so in the open form.
    pub fn cosigners(&self, batch: u64, attested: &Attested) -> Result<BTreeSet<(Hash, bool)>> {
        let header = self.header(batch)?;
        ensure!(attested.header == hex::encode(&header.signed), "another header");
        let earlier = &self.headers[..batch as usize];
        for handover in earlier.iter().filter(|old| spec::key_id(&old.next_key) != old.key_id) {
            let is_given = attested.handovers.contains(&hex::encode(&handover.signed));
            ensure!(is_given, "the handover at batch {} is left out", handover.batch);
        }
        attested.cosignatures.iter().map(|text| self.cosigner(batch, &hex::decode(text)?)).collect()
    }

    pub fn cosigner(&self, batch: u64, bytes: &[u8]) -> Result<(Hash, bool)> {
        let header = self.header(batch)?;
        let Cosignature { batch: signed, header_hash, is_open, slices: (first, last), since, key } =
            Cosignature::read(bytes)?;
        ensure!((signed, header_hash) == (batch, header.hash), "for another header");
        let slices = (first, u16::from(last) + 1);
        ensure!(slices == (0, 1 << header.slice_bits), "for only some slices");
        ensure!(since <= batch, "replay began after the batch");
        ensure!(spec::is_signed(bytes, &key), "a bad signature");
        let auditor = self.trust.auditors.iter().find(|known| known.key == hex::encode(key));
        let form = &auditor.context("by a stranger")?.form;
        Ok((key, is_open && form.as_deref() == Some("open")))
    }

    pub fn are_enough(&self, cosigners: &BTreeSet<(Hash, bool)>) -> bool {
        self.trust.require.iter().all(|required| {
            let fitting = cosigners.iter().filter(|(_, is_open)| *is_open || !required.open);
            fitting.map(|(key, _)| key).collect::<BTreeSet<_>>().len() >= required.at_least
        })
    }
}

fn gather(story: &[Event], report: &mut Report) -> BTreeMap<u64, (Header, Time)> {
    let mut headers = BTreeMap::new();
    let mut add = |bytes: &[u8], at: Time, source: &str| {
        let Ok(header) = Header::read(bytes) else {
            return report.breach(Rule::UntrustedHeader, format!("malformed, from {source}"));
        };
        match headers.entry(header.batch) {
            btree_map::Entry::Vacant(place) => drop(place.insert((header, at))),
            btree_map::Entry::Occupied(mut place) => {
                let (first, seen_at) = place.get_mut();
                *seen_at = at.min(*seen_at);
                if first.signed != header.signed {
                    report.breach(Rule::SecondHeader, format!("batch {}, {source}", header.batch));
                }
            }
        }
    };
    for event in story {
        match event {
            Event::Submit(Submit { span, answer: Answer::Saved { header, .. }, .. })
            | Event::Outcome { span, answer: Answer::Saved { header, .. }, .. } => {
                add(&hex::decode(header).unwrap_or_default(), span.ended, "the leader");
            }
            Event::Head { hub, at, header } => add(header, *at, hub),
            Event::Sample(sample) => add(&sample.published, Time::MAX, "the feed"),
            Event::History { hub, headers } => {
                headers.chunks(SIGNED_HEADER_BYTES).for_each(|header| add(header, Time::MAX, hub));
            }
            _ => {}
        }
    }
    headers
}
