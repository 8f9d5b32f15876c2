//! The trust file, and which headers and cosignatures it accepts: section 6 of `docs/spec.md`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::record::Hex;
use crate::spec::{self, Cosignature, Hash, Header};

#[derive(Deserialize)]
pub struct Trust {
    #[serde(with = "hex")]
    pub ledger: Hash,
    ledger_keys: Vec<LedgerKey>,
    auditors: Vec<Auditor>,
    require: Vec<Requirement>,
}

#[derive(Clone, Copy, Deserialize)]
struct LedgerKey {
    #[serde(with = "hex")]
    key: Hash,
    last_batch: Option<u64>,
}

/// One key of an auditor. One that is split by key range has several, under one name.
#[derive(Deserialize)]
pub struct Auditor {
    pub name: String,
    #[serde(with = "hex")]
    pub key: Hash,
    form: String,
    #[serde(default)]
    groups: Vec<String>,
    last_batch: Option<u64>,
}

#[derive(Default, Deserialize)]
struct Requirement {
    at_least: usize,
    #[serde(default)]
    open: bool,
    group: Option<String>,
}

/// The JSON of an attested header, which a receipt holds too.
#[derive(Deserialize)]
pub struct AttestedHeader {
    pub header: Hex,
    pub handovers: Vec<Hex>,
    pub cosignatures: Vec<Hex>,
}

/// What a cosignature that has been verified counts for.
#[derive(Clone)]
pub struct Cosigner {
    pub key: Hash,
    is_open: bool,
    slices: RangeInclusive<u8>,
}

/// The trust file's ledger keys, and then those that were handed over to.
pub struct Keyring {
    ledger: Hash,
    keys: Vec<LedgerKey>,
}

impl Trust {
    pub fn parse(json: &str) -> Result<Self> {
        serde_json::from_str(json).context("cannot read the trust file")
    }

    pub fn keyring(&self) -> Keyring {
        Keyring { ledger: self.ledger, keys: self.ledger_keys.clone() }
    }

    /// Gives the header, if it is trusted once the handovers are followed.
    pub fn header(&self, signed: &[u8], handovers: &[impl AsRef<[u8]>]) -> Result<Header> {
        let (mut keyring, mut last) = (self.keyring(), None);
        for handover in handovers {
            let handover = Header::read(handover.as_ref())?;
            ensure!(handover.is_handover() && last < Some(handover.batch), "a false handover");
            last = Some(handover.batch);
            if keyring.with_id(handover.key_id).next().is_some() {
                keyring.check(&handover)?;
                keyring.introduce(&handover);
            }
        }
        let header = Header::read(signed)?;
        keyring.check(&header)?;
        Ok(header)
    }

    /// Those that have not been revoked.
    pub fn active_auditors(&self) -> impl Iterator<Item = &Auditor> {
        self.auditors.iter().filter(|auditor| auditor.last_batch.is_none())
    }

    /// Verifies one cosignature. An auditor that has only one key must cosign every slice.
    pub fn cosigner(&self, header: &Header, signed: &[u8]) -> Result<Cosigner> {
        let Cosignature { batch, header_hash, is_open, slices: (first, last), since, key } =
            Cosignature::read(signed)?;
        ensure!((batch, header_hash) == (header.batch, header.hash), "for another header");
        ensure!(first <= last && last <= last_slice(header), "for slices that do not exist");
        ensure!(since <= batch, "replay began after the batch");
        ensure!(spec::is_signed(signed, &key), "a bad signature");
        let name = &self.auditor(&key).context("by a stranger")?.name;
        let is_split = self.auditors.iter().any(|other| other.name == *name && other.key != key);
        ensure!(is_split || (first, last) == (0, last_slice(header)), "for only some slices");
        Ok(Cosigner { key, is_open, slices: first..=last })
    }

    pub fn are_enough(&self, header: &Header, cosigners: &[Cosigner]) -> bool {
        self.require.iter().all(|required| self.meet(header, cosigners, required))
    }

    /// Whether every auditor that has not been revoked is among them, with each of its keys.
    pub fn are_all(&self, header: &Header, cosigners: &[Cosigner]) -> bool {
        let at_least = BTreeSet::from_iter(self.active_auditors().map(|it| &it.name)).len();
        self.active_auditors().all(|auditor| cosigners.iter().any(|it| it.key == auditor.key))
            && self.meet(header, cosigners, &Requirement { at_least, ..Requirement::default() })
    }

    fn meet(&self, header: &Header, cosigners: &[Cosigner], required: &Requirement) -> bool {
        let counts = |(cosigner, auditor): &(&Cosigner, &Auditor)| {
            auditor.last_batch.is_none_or(|last| last >= header.batch)
                && required.group.as_ref().is_none_or(|group| auditor.groups.contains(group))
                && (!required.open || cosigner.is_open && auditor.form == "open")
        };
        let known = cosigners.iter().filter_map(|it| Some((it, self.auditor(&it.key)?)));
        let counted: Vec<_> = known.filter(counts).collect();
        // The count can fall only where some range has just ended.
        let ends = counted.iter().filter_map(|(it, _)| it.slices.end().checked_add(1));
        let slices = BTreeSet::from_iter(ends.filter(|&it| it <= last_slice(header)).chain([0]));
        slices.into_iter().all(|slice| {
            let holders = counted.iter().filter(|(it, _)| it.slices.contains(&slice));
            BTreeSet::from_iter(holders.map(|(_, auditor)| &auditor.name)).len()
                >= required.at_least
        })
    }

    fn auditor(&self, key: &Hash) -> Option<&Auditor> {
        self.auditors.iter().find(|auditor| auditor.key == *key)
    }
}

fn last_slice(header: &Header) -> u8 {
    ((1u16 << header.slice_bits.min(8)) - 1) as u8
}

impl Keyring {
    pub fn check(&self, header: &Header) -> Result<()> {
        ensure!(header.ledger == self.ledger, "it is of another ledger");
        let signs = |it: &LedgerKey| {
            it.last_batch.is_none_or(|last| last >= header.batch.max(1))
                && spec::is_signed(&header.signed, &it.key)
        };
        ensure!(self.with_id(header.key_id).any(signs), "no trusted key signed it");
        Ok(())
    }

    /// A retired key names no successor, since a thief may hold it.
    pub fn introduce(&mut self, header: &Header) {
        let is_retired = self.with_id(header.key_id).any(|it| it.last_batch.is_some());
        if !is_retired && self.keys.iter().all(|it| it.key != header.next_key) {
            self.keys.push(LedgerKey { key: header.next_key, last_batch: None });
        }
    }

    /// For a certificate, which a retired key may have signed too.
    pub fn has_signed(&self, bytes: &[u8], key_id: [u8; 8]) -> bool {
        self.with_id(key_id).any(|it| spec::is_signed(bytes, &it.key))
    }

    fn with_id(&self, key_id: [u8; 8]) -> impl Iterator<Item = &LedgerKey> {
        self.keys.iter().filter(move |it| spec::key_id(&it.key) == key_id)
    }
}
