//! What an auditor publishes for its peers. `docs/spec.md` has the format.

use rootbook_protocol::{
    Encoded, Evidence, PublicKey, Signature, SignedHeader, SigningKey, Strict,
};
use serde::{Deserialize, Serialize};

/// All else that an auditor's key signs begins with `RB`, or is TLS.
const PURPOSE: &[u8] = b"rootbook auditor bulletin\0";

/// The ledger has signed all that it holds, so nothing but `time_ms` and `halted` rests on its author.
/// The signature keeps whoever is on the way from answering for a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    pub key: PublicKey,
    pub time_ms: u64,
    pub halted: bool,
    /// The newest that it has accepted.
    pub head: Option<SignedHeader>,
    /// Changes of key, past which a peer on another history trusts no head, and a header that it has
    /// found faulty.
    pub headers: Vec<SignedHeader>,
    #[serde(with = "in_hex")]
    pub evidence: Option<Evidence>,
    signature: Signature,
}

impl Bulletin {
    /// An object is written once, so a bucket has two that take turns, and one is always there.
    pub const NAMES: [&str; 2] = ["bulletin-0.json", "bulletin-1.json"];
    /// The most headers, and the table of 256 slices, take 120 kB.
    pub const MAX_BYTES: usize = 256 << 10;
    pub const MAX_HEADERS: usize = 64;

    /// Of `evidence` it has only what shows no entry: a slice stays with the auditor. Whoever is
    /// given the same header finds that fault itself, and whoever is given another finds a fork.
    pub fn new(
        head: Option<SignedHeader>,
        mut headers: Vec<SignedHeader>,
        (halted, evidence): (bool, Option<&Evidence>),
        time_ms: u64,
        key: &SigningKey,
    ) -> Self {
        let (evidence, faulty) = match evidence {
            Some(Evidence::BadAssets { headers, .. }) => (None, Some(headers[1])),
            Some(Evidence::BadSlice(dispute)) => (None, Some(dispute.after.signed)),
            Some(Evidence::TwoKeys(_)) | None => (None, None),
            Some(Evidence::Fork(_) | Evidence::BrokenLink(_) | Evidence::Incoherent(_)) => {
                (evidence.cloned(), None)
            }
        };
        headers.extend(faulty);
        headers.drain(..headers.len().saturating_sub(Self::MAX_HEADERS));
        let signature = Signature::ZERO;
        let unsigned =
            Self { key: key.public(), time_ms, halted, head, headers, evidence, signature };
        Self { signature: key.sign(&unsigned.message()), ..unsigned }
    }

    pub fn is_signed(&self) -> bool {
        self.key.verifies(&self.message(), &self.signature)
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has string keys")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let Strict::<Self>(bulletin) = serde_json::from_slice(bytes).ok()?;
        (bulletin.headers.len() <= Self::MAX_HEADERS).then_some(bulletin)
    }

    fn message(&self) -> Vec<u8> {
        let mut out = [PURPOSE, &self.time_ms.to_be_bytes()].concat();
        out.extend([self.halted.into(), self.head.is_some().into(), self.headers.len() as u8]);
        self.head.iter().chain(&self.headers).for_each(|signed| signed.write(&mut out));
        self.evidence.iter().for_each(|evidence| evidence.write(&mut out));
        out
    }
}

mod in_hex {
    use rootbook_protocol::{Encoded, Evidence};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(evidence: &Option<Evidence>, to: S) -> Result<S::Ok, S::Error> {
        evidence.as_ref().map(|it| hex::encode(it.encode())).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Evidence>, D::Error> {
        let read = |text: String| {
            Evidence::decode(&hex::decode(text).map_err(Error::custom)?).map_err(Error::custom)
        };
        Option::deserialize(from)?.map(read).transpose()
    }
}
