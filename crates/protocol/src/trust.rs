//! The trust file, and whether a header is signed and cosigned as it demands.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::preamble;
use crate::{Auditor, BatchNumber, PublicKey, Reader, Requirement, SignedHeader, TrustError};
use crate::{Cosignature, DecodeError, Encoded, Form, Header, Keyring, LedgerId, LedgerKey};

/// The keys that somebody believes, and how many auditors they ask for.
///
/// Unknown fields are refused, since a misspelt one would quietly ask for less.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    pub version: u32,
    pub ledger: LedgerId,
    pub ledger_keys: Vec<LedgerKey>,
    pub auditors: Vec<Auditor>,
    /// Each must be met for every slice.
    pub require: Vec<Requirement>,
}

/// A header with all that vouches for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attested {
    pub header: SignedHeader,
    /// The headers that changed the ledger's key, oldest first, for trust files older than it.
    pub handovers: Vec<SignedHeader>,
    pub cosignatures: Vec<Cosignature>,
}

/// A header that [`Trust::check`] has accepted.
#[derive(Clone, Debug)]
pub struct Trusted {
    pub header: Header,
    /// How many auditors cover the least covered slice.
    pub cosigners: usize,
    pub keyring: Keyring,
}

impl Trust {
    pub const VERSION: u32 = 1;

    /// Asks for two thirds of the auditors, with at least one open if there is one.
    pub fn new(ledger: LedgerId, ledger_key: PublicKey, auditors: Vec<Auditor>) -> Self {
        let ledger_keys = vec![LedgerKey::new(ledger_key)];
        let require = Self::default_requirements(&auditors);
        Self { version: Self::VERSION, ledger, ledger_keys, auditors, require }
    }

    pub fn default_requirements(auditors: &[Auditor]) -> Vec<Requirement> {
        let serving = || auditors.iter().filter(|auditor| auditor.last_batch.is_none());
        let names: BTreeSet<_> = serving().map(|auditor| &auditor.name).collect();
        let at_least = (2 * names.len()).div_ceil(3);
        let mut require = vec![Requirement { at_least, open: false, group: None }];
        if serving().any(|auditor| auditor.form == Form::Open) {
            require.push(Requirement { at_least: 1, open: true, group: None });
        }
        require
    }

    pub fn validate(&self) -> Result<(), TrustError> {
        if self.version != Self::VERSION {
            return Err(TrustError::Version(self.version));
        }
        let is_unended = |known: &&LedgerKey| !known.certifies && known.last_batch.is_none();
        if let Some(known) = self.ledger_keys.iter().find(is_unended) {
            return Err(TrustError::NotRetired(known.key));
        }
        // The laxer of two lines would win, and undo a retirement.
        let mut seen = BTreeSet::new();
        if let Some(known) = self.ledger_keys.iter().find(|known| !seen.insert(known.key)) {
            return Err(TrustError::RepeatedLedgerKey(known.key));
        }
        let mut seen = BTreeSet::new();
        let repeated = self.auditors.iter().find(|auditor| !seen.insert(auditor.key));
        repeated.map_or(Ok(()), |auditor| Err(TrustError::RepeatedKey(auditor.key)))
    }

    /// How many cosigners of any kind it asks for.
    pub fn demand(&self) -> Option<usize> {
        self.require.iter().filter(|one| one.is_general()).map(|one| one.at_least).max()
    }

    /// How many cosigners it asks for of the kind that `other` counts.
    pub fn demand_like(&self, other: &Requirement) -> usize {
        let alike =
            self.require.iter().filter(|it| it.open == other.open && it.group == other.group);
        alike.map(|one| one.at_least).max().unwrap_or(0)
    }

    /// Whether the auditors that `counts` picks are enough, going by their names alone.
    pub fn can_be_met_by(&self, counts: impl Fn(&Auditor) -> bool) -> bool {
        self.require.iter().all(|one| {
            let able = self.auditors.iter().filter(|it| counts(it) && one.admits(it));
            BTreeSet::from_iter(able.map(|it| &it.name)).len() >= one.at_least
        })
    }

    /// Whether no new batch can have a receipt without the auditor of this name.
    pub fn needs(&self, name: &str) -> bool {
        !self.can_be_met_by(|it| it.last_batch.is_none() && it.name != name)
    }

    pub fn keyring(&self) -> Keyring {
        Keyring::new(self.ledger, self.ledger_keys.clone())
    }

    /// The file to publish. While a key is listed at all, its thief can show a chain that auditors
    /// cosigned before they knew.
    #[must_use]
    pub fn without_retired_signers(&self) -> Self {
        let mut published = self.clone();
        published.ledger_keys.retain(|known| !known.is_retired_signer());
        published
    }

    /// Whose cosignature this is, going by its key and batch alone.
    pub fn auditor_of(&self, cosignature: &Cosignature) -> Option<&Auditor> {
        self.listed(cosignature.auditor).filter(|auditor| auditor.counts_at(cosignature.batch))
    }

    /// Whether a receipt may need it, under this file or an earlier one. Servers keep and give all such.
    pub fn ever_counts(&self, cosignature: &Cosignature) -> bool {
        self.listed(cosignature.auditor).is_some_and(|it| it.ever_counts_at(cosignature.batch))
    }

    /// The first batch that this auditor's key may cosign.
    pub fn first_batch_of(&self, key: PublicKey) -> BatchNumber {
        self.listed(key).and_then(Auditor::first_batch).unwrap_or(BatchNumber::GENESIS)
    }

    /// The same under this file or any earlier one.
    pub fn earliest_batch_of(&self, key: PublicKey) -> BatchNumber {
        self.listed(key).map_or(BatchNumber::GENESIS, Auditor::earliest_batch)
    }

    fn listed(&self, key: PublicKey) -> Option<&Auditor> {
        self.auditors.iter().find(|auditor| auditor.key == key)
    }

    /// Checks every signature, then that there are enough.
    pub fn check(&self, attested: &Attested) -> Result<Trusted, TrustError> {
        self.validate()?;
        let Attested { header: signed, handovers, cosignatures } = attested;
        // Auditors who cosigned this header confirm the key that it holds. Its id is not enough:
        // a thief who found a key with that id could sign it again.
        let is_confirmed = |key: &PublicKey| {
            *key == signed.header.next_key
                && signed.is_signed_by(key)
                && self.cosigners(&signed.header, cosignatures) > 0
        };
        let keyring = self.keyring().after_confirmed(handovers, is_confirmed)?;
        let header = *keyring.check(signed)?;
        if !cosignatures.iter().all(|one| one.is_about(&header) && one.is_signed()) {
            return Err(TrustError::BadCosignature);
        }
        let cosigners = self.count_cosigners(&header, cosignatures)?;
        Ok(Trusted { header, cosigners, keyring })
    }

    /// Holds cosignatures that are already checked against the requirements.
    pub fn count_cosigners(
        &self,
        header: &Header,
        cosignatures: &[Cosignature],
    ) -> Result<usize, TrustError> {
        for requirement in &self.require {
            let found = self.fewest(requirement, header, cosignatures);
            if found < requirement.at_least {
                return Err(TrustError::TooFewCosigners { needed: requirement.clone(), found });
            }
        }
        Ok(self.cosigners(header, cosignatures))
    }

    /// How many auditors cover the least covered slice, whether or not that is enough.
    pub fn cosigners(&self, header: &Header, cosignatures: &[Cosignature]) -> usize {
        self.fewest(&Requirement { at_least: 0, open: false, group: None }, header, cosignatures)
    }

    fn fewest(
        &self,
        requirement: &Requirement,
        header: &Header,
        cosignatures: &[Cosignature],
    ) -> usize {
        let known = cosignatures.iter().filter_map(|one| Some((self.auditor_of(one)?, one)));
        let counted: Vec<_> =
            known.filter(|(auditor, one)| requirement.counts(auditor, one)).collect();
        // Coverage can only drop at the first slice, or just past the end of somebody's range.
        let mut edges = BTreeSet::from([0]);
        edges.extend(counted.iter().map(|(_, one)| one.slices.last() + 1));
        let covering = |&slice: &usize| {
            let holders = counted.iter().filter(|(_, one)| one.slices.contains(slice));
            holders.map(|(auditor, _)| &auditor.name).collect::<BTreeSet<_>>().len()
        };
        edges.range(..header.slicing.count()).map(covering).min().unwrap_or(0)
    }
}

const ATTESTED_KIND: u8 = b'T';

impl Encoded for Attested {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(ATTESTED_KIND));
        self.header.write(out);
        out.extend((self.handovers.len() as u32).to_be_bytes());
        self.handovers.iter().for_each(|handover| handover.write(out));
        out.extend((self.cosignatures.len() as u32).to_be_bytes());
        self.cosignatures.iter().for_each(|cosignature| cosignature.write(out));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        fn list<T: Encoded>(reader: &mut Reader<'_>) -> Result<Vec<T>, DecodeError> {
            (0..reader.u32()?).map(|_| T::read(reader)).collect()
        }
        reader.preamble(ATTESTED_KIND)?;
        let header = SignedHeader::read(reader)?;
        Ok(Self { header, handovers: list(reader)?, cosignatures: list(reader)? })
    }
}
