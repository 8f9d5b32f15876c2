//! The control record: who belongs to a cluster, whom it trusts, and who may change that.
//!
//! Each names the one before it, and is signed by those whom that one allows. So whoever believes one
//! can check the next with no other word. `journal/control-record.md` has the design.

mod past_terms;
mod shut_out;
mod succession;

use std::sync::Arc;

use rootbook_protocol::{
    BatchNumber, Digest, PublicKey, Signature, SignedHeader, SigningKey, Trust,
};
use serde::{Deserialize, Serialize};

pub use self::shut_out::ShutOut;
pub use self::succession::{ControlRefusal, Weakening};
use crate::{ADMIN, BatchRules, Member, Roster};

/// All else that a signing key signs begins with `RB`, and an authority's certificates with 0x30.
const PURPOSE: &[u8] = b"rootbook control record\0";

/// A reader passes over fields that it does not know, so that an auditor need not upgrade to follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlRecord {
    /// No program makes the successor of a later version's record, since it would drop those fields.
    pub version: u32,
    pub number: u64,
    /// The digest of the one before. Zero in record 0.
    pub previous: Digest,
    /// By its author's clock. No rule goes by it.
    pub time_ms: u64,
    /// The very text of `roster.toml`, since auditors of earlier releases check the authority's signature on that.
    pub roster_file: String,
    /// The text of `ca.pem`.
    pub authorities: String,
    /// With the retired signing keys.
    pub trust: Trust,
    /// Auditors' groups that differ between two readings of `trust`. Members of 0.4.0 take any new earlier
    /// term for a weakening. So in the text `trust` has the groups that those will pass, and this the true
    /// ones. In memory they are swapped. [`SignedRecord::after`] sets it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_groups: Vec<(PublicKey, Vec<String>)>,
    /// What its second signer does next. No later record repeats it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub then_revokes: Option<Revocation>,
    /// Auditors' keys that were revoked before record 0, with no word since on whether they leaked.
    /// They count as stolen, and are the only ones that a later record may call not stolen.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unmarked: Vec<PublicKey>,
    /// In a record that lists a new signing key: the header by which the one before handed over to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover: Option<SignedHeader>,
    /// The only key to which the ledger may hand over. It stays once that signs, so that no key from
    /// before it can be named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signing_key: Option<OrderedKey>,
    /// What its authors are about to do to the history. No later record repeats it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<HistoryOrder>,
    /// How long proof servers honour a link, if not for ever. With it a leaked link ends. It is off by
    /// default, since released clients send no token, and since the exchange then learns who checks.
    /// Turn it on once users get their links at each sign-in. See `journal/expiring-links.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub links_last_ms: Option<u64>,
    /// Links that were issued up to this time had ended when links were last made to last longer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub links_ended_ms: Option<u64>,
    /// Who may sign the next record.
    pub signers: Vec<Signer>,
    /// Whether a [`Weakening`] needs two of them, so that one stolen key or one mistake cannot make it. It
    /// is off by default, since a new cluster has one signer. Turn it on once two people have keys of
    /// their own. See `journal/control-record.md`.
    pub needs_two: bool,
    /// Of the [`BatchRules`], which travel beside the record. [`SignedRecord::new`] sets it.
    pub rules: Digest,
}

impl ControlRecord {
    pub const VERSION: u32 = 2;

    /// Commands of 0.4.0 may follow a record, unless they would drop the end of links or past terms from it.
    fn with_lowest_version(self) -> Self {
        let needs_newest = self.version != Self::VERSION
            || self.links_ended_ms.is_some()
            || !self.other_groups.is_empty();
        Self { version: if needs_newest { self.version } else { 1 }, ..self }
    }
}

/// The store's policy is where pins and the retention are in force. This says who asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryOrder {
    Pin(BatchNumber),
    Unpin(BatchNumber),
    KeepLonger { ms: u64 },
    KeepLess { ms: u64 },
}

impl HistoryOrder {
    pub fn destroys(self) -> bool {
        matches!(self, Self::Unpin(_) | Self::KeepLess { .. })
    }
}

/// A revocation that names no batch, since the keys go on cosigning until a second person has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// As its author gave it.
    pub name: String,
    pub keys: Vec<PublicKey>,
    pub was_stolen: bool,
    pub require: Option<usize>,
    /// The trust file lists it already, and the roster does not.
    pub successor: Option<Member>,
}

/// A signing key, as the signers have agreed to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderedKey {
    /// That of its file.
    pub number: usize,
    pub key: PublicKey,
    pub is_in_hsm: bool,
}

/// One key of a person. Keys that share a name count once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signer {
    pub name: String,
    pub key: PublicKey,
}

/// A record, as the very text that was signed. Every signature in it is sound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Envelope", into = "Envelope")]
pub struct SignedRecord {
    record: Arc<ControlRecord>,
    roster: Arc<Roster>,
    text: Arc<str>,
    digest: Digest,
    signatures: Vec<(PublicKey, Signature)>,
    /// With its text. An auditor's copy has none.
    rules: Option<(Arc<BatchRules>, Arc<str>)>,
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    record: String,
    signatures: Vec<(PublicKey, Signature)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rules: Option<String>,
}

/// The salt keeps the digest from confirming a guess.
#[derive(Serialize, Deserialize)]
struct SaltedRules {
    salt: Digest,
    rules: BatchRules,
}

#[derive(Debug, thiserror::Error)]
pub enum UnreadableRecord {
    #[error("a control record may have {most} bytes, and this one has {0}", most = SignedRecord::MAX_BYTES)]
    TooLong(usize),
    #[error("a control record may have {most} signatures", most = SignedRecord::MAX_SIGNATURES)]
    TooManySignatures,
    #[error("it is not a control record that this release reads: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("its roster cannot be read: {0}")]
    BadRoster(#[from] toml::de::Error),
    #[error("the signature by {0} is not on this record")]
    BadSignature(PublicKey),
    #[error("the limits beside it are not the ones that it names")]
    OtherRules,
}

impl SignedRecord {
    /// Of [`Self::encode`]. etcd takes 1.5 MiB.
    pub const MAX_BYTES: usize = 1400 << 10;
    const MAX_SIGNATURES: usize = 16;

    /// With no signature yet. `salt` must be random.
    pub fn new(
        record: ControlRecord,
        rules: BatchRules,
        salt: Digest,
    ) -> Result<Self, UnreadableRecord> {
        let rules = serde_json::to_string(&SaltedRules { salt, rules })?;
        let record = ControlRecord { rules: Digest::of(rules.as_bytes()), ..record };
        let record = serde_json::to_string(&record.with_lowest_version().with_groups_swapped())?;
        let unsigned: Self =
            Envelope { record, signatures: Vec::new(), rules: Some(rules) }.try_into()?;
        match unsigned.encode().len() + 256 * Self::MAX_SIGNATURES {
            bytes if bytes > Self::MAX_BYTES => Err(UnreadableRecord::TooLong(bytes)),
            _ => Ok(unsigned),
        }
    }

    #[must_use]
    pub fn signed_by(self, key: &SigningKey) -> Self {
        let signature = key.sign(&self.message());
        self.with_signature(key.public(), signature)
    }

    /// What is signed.
    pub fn message(&self) -> Vec<u8> {
        message(self.digest)
    }

    #[must_use]
    pub fn with_signature(mut self, key: PublicKey, signature: Signature) -> Self {
        self.signatures.retain(|(signer, _)| *signer != key);
        self.signatures.push((key, signature));
        self
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has only text and lists")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, UnreadableRecord> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(UnreadableRecord::TooLong(bytes.len()));
        }
        serde_json::from_slice::<Envelope>(bytes)?.try_into()
    }

    pub fn record(&self) -> &ControlRecord {
        &self.record
    }

    pub fn number(&self) -> u64 {
        self.record.number
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// `None` in an auditor's copy.
    pub fn rules(&self) -> Option<&Arc<BatchRules>> {
        self.rules.as_ref().map(|(rules, _)| rules)
    }

    #[must_use]
    pub fn for_auditors(self) -> Self {
        Self { rules: None, ..self }
    }

    /// It leaves out the signatures, so a second signer changes no record's place in the chain.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Whether the authority's key alone can make the next. If not, nor does a roster count on its word.
    pub fn lets_authority_sign(&self) -> bool {
        self.record.signers.iter().any(|signer| signer.name == ADMIN)
    }

    pub fn is_signed_by(&self, key: PublicKey) -> bool {
        self.signatures.iter().any(|(signer, _)| *signer == key)
    }
}

fn message(digest: Digest) -> Vec<u8> {
    [PURPOSE, &digest.0].concat()
}

impl TryFrom<Envelope> for SignedRecord {
    type Error = UnreadableRecord;

    fn try_from(envelope: Envelope) -> Result<Self, Self::Error> {
        let Envelope { record: text, signatures, rules } = envelope;
        if signatures.len() > Self::MAX_SIGNATURES {
            return Err(UnreadableRecord::TooManySignatures);
        }
        let digest = Digest::of(text.as_bytes());
        let is_false =
            |(key, signature): &&(PublicKey, _)| !key.verifies(&message(digest), signature);
        if let Some((key, _)) = signatures.iter().find(is_false) {
            return Err(UnreadableRecord::BadSignature(*key));
        }
        let record = serde_json::from_str::<ControlRecord>(&text)?.with_groups_swapped();
        let rules = match rules {
            Some(text) if Digest::of(text.as_bytes()) != record.rules => {
                return Err(UnreadableRecord::OtherRules);
            }
            Some(text) => {
                Some((Arc::new(serde_json::from_str::<SaltedRules>(&text)?.rules), text.into()))
            }
            None => None,
        };
        Ok(Self {
            roster: Arc::new(toml::from_str(&record.roster_file)?),
            record: Arc::new(record),
            text: text.into(),
            digest,
            signatures,
            rules,
        })
    }
}

impl From<SignedRecord> for Envelope {
    fn from(signed: SignedRecord) -> Self {
        Self {
            record: signed.text.to_string(),
            signatures: signed.signatures,
            rules: signed.rules.map(|(_, text)| text.to_string()),
        }
    }
}
