//! Proof that the ledger broke its own rules, which anybody with its public key can run again.

use crate::codec::{preamble, write_sized};
use crate::numbers::BatchNumber;
use crate::{AssetList, Certificate, DecodeError, Digest, Encoded, Keyring, LinkError, Published};
use crate::{Form, Reader, SignedHeader, SliceDispute, SliceFault, Unfounded};

const KIND: u8 = b'E';

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Two headers for one batch.
    Fork(Box<[SignedHeader; 2]>),
    /// The headers of two batches in a row, the second of which cannot follow the first.
    BrokenLink(Box<[SignedHeader; 2]>),
    /// A slice table that does not make its header's root.
    Incoherent(Box<Published>),
    /// Two headers in a row, and the bytes of the asset list that the second names.
    BadAssets {
        headers: Box<[SignedHeader; 2]>,
        list: Vec<u8>,
    },
    BadSlice(Box<SliceDispute>),
    /// Two proof keys certified for one account.
    TwoKeys(Box<[Certificate; 2]>),
}

/// What the ledger did wrong, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding {
    /// `None` only for [`Fault::TwoKeys`].
    pub batch: Option<BatchNumber>,
    pub fault: Fault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the ledger signed two headers for the batch")]
    Fork,
    #[error("the header cannot follow the one before: {0}")]
    BrokenLink(LinkError),
    #[error("the slice table does not make the header's root")]
    Incoherent,
    #[error("the asset list is malformed, or is not the previous list with names added")]
    BadAssets,
    #[error("slice {slice} is wrong: {fault}")]
    BadSlice { slice: usize, fault: SliceFault },
    #[error("the ledger certified two proof keys for one account")]
    TwoKeys,
}

impl Evidence {
    pub fn check(&self, keyring: &Keyring) -> Result<Finding, Unfounded> {
        let found =
            |signed: &SignedHeader, fault| Finding { batch: Some(signed.header.batch), fault };
        match self {
            Self::Fork(headers) => {
                let [first, second] = [keyring.check(&headers[0])?, keyring.check(&headers[1])?];
                shows(first.batch == second.batch && first != second)?;
                Ok(found(&headers[0], Fault::Fork))
            }
            Self::BrokenLink(headers) => match check_pair(keyring, &headers[0], &headers[1])? {
                Ok(()) => Err(Unfounded::NoFault),
                Err(broken) => Ok(found(&headers[1], Fault::BrokenLink(broken))),
            },
            Self::Incoherent(published) => {
                keyring.check(&published.signed)?;
                shows(!published.is_coherent())?;
                Ok(found(&published.signed, Fault::Incoherent))
            }
            Self::BadAssets { headers, list } => {
                let is_linked = check_pair(keyring, &headers[0], &headers[1])?.is_ok();
                let [before, after] = [&headers[0].header, &headers[1].header];
                if !is_linked || Digest::of(list) != after.assets {
                    return Err(Unfounded::Unrelated);
                }
                let list =
                    AssetList::decode(list).ok().filter(|list| list.count() == after.asset_count);
                let earlier = list.and_then(|list| list.prefix(before.asset_count));
                shows(earlier.is_none_or(|earlier| earlier.digest() != before.assets))?;
                Ok(found(&headers[1], Fault::BadAssets))
            }
            Self::BadSlice(dispute) => {
                let link = check_pair(keyring, &dispute.before.signed, &dispute.after.signed)?;
                link.map_err(|_| Unfounded::Unrelated)?;
                let fault = Fault::BadSlice { slice: dispute.slice, fault: dispute.replay()? };
                Ok(found(&dispute.after.signed, fault))
            }
            Self::TwoKeys(certificates) => {
                let [first, second] = &**certificates;
                if !first.is_signed(keyring) || !second.is_signed(keyring) {
                    return Err(Unfounded::Uncertified);
                }
                shows(first.account == second.account && first.proof_key != second.proof_key)?;
                Ok(Finding { batch: None, fault: Fault::TwoKeys })
            }
        }
    }

    /// Whether the keys that are known to be stolen, with true headers, are enough to make it.
    pub fn could_be_a_thiefs(&self, keyring: &Keyring) -> bool {
        let is_stolen = |signed: &SignedHeader| keyring.is_stolen(signed.header.key_id);
        match self {
            Self::Fork(headers) | Self::BrokenLink(headers) => headers.iter().any(is_stolen),
            Self::Incoherent(published) => is_stolen(&published.signed),
            // The second header names the first, so its signer answers for both.
            Self::BadAssets { headers, .. } => is_stolen(&headers[1]),
            Self::BadSlice(dispute) => is_stolen(&dispute.after.signed),
            // A stolen key's certificates do not hold at all.
            Self::TwoKeys(_) => false,
        }
    }

    /// The form whose auditors may see all that it shows. `None` if it names an account, as no form does.
    pub fn reveals(&self) -> Option<Form> {
        match self {
            Self::Fork(_) | Self::BrokenLink(_) | Self::Incoherent(_) => Some(Form::Blind),
            Self::BadSlice(dispute) if dispute.books.is_none() => Some(Form::Blind),
            Self::BadSlice(_) | Self::BadAssets { .. } => Some(Form::Open),
            Self::TwoKeys(_) => None,
        }
    }
}

fn shows(a_fault: bool) -> Result<(), Unfounded> {
    if a_fault { Ok(()) } else { Err(Unfounded::NoFault) }
}

/// Checks that the ledger signed both headers for batches in a row, and gives their link's verdict.
fn check_pair(
    keyring: &Keyring,
    before: &SignedHeader,
    after: &SignedHeader,
) -> Result<Result<(), LinkError>, Unfounded> {
    let before = keyring.check(before)?;
    let mut keyring = keyring.clone();
    keyring.introduce(before.key_id, before.next_key);
    match keyring.check(after)?.check_follows(before) {
        Err(LinkError::NotNext) => Err(Unfounded::Unrelated),
        link => Ok(link),
    }
}

impl Encoded for Evidence {
    fn write(&self, out: &mut Vec<u8>) {
        fn write_pair<T: Encoded>(kind: u8, pair: &[T; 2], out: &mut Vec<u8>) {
            out.push(kind);
            pair.iter().for_each(|one| one.write(out));
        }
        out.extend(preamble(KIND));
        match self {
            Self::Fork(headers) => write_pair(1, headers, out),
            Self::BrokenLink(headers) => write_pair(2, headers, out),
            Self::Incoherent(published) => {
                out.push(3);
                published.write(out);
            }
            Self::BadAssets { headers, list } => {
                write_pair(4, headers, out);
                write_sized(out, list);
            }
            Self::BadSlice(dispute) => {
                out.push(5);
                dispute.write(out);
            }
            Self::TwoKeys(certificates) => write_pair(6, certificates, out),
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        fn pair<T: Encoded>(reader: &mut Reader<'_>) -> Result<Box<[T; 2]>, DecodeError> {
            Ok(Box::new([T::read(reader)?, T::read(reader)?]))
        }
        reader.preamble(KIND)?;
        Ok(match reader.u8()? {
            1 => Self::Fork(pair(reader)?),
            2 => Self::BrokenLink(pair(reader)?),
            3 => Self::Incoherent(Box::new(Published::read(reader)?)),
            4 => Self::BadAssets { headers: pair(reader)?, list: reader.sized()?.to_vec() },
            5 => Self::BadSlice(Box::new(SliceDispute::read(reader)?)),
            6 => Self::TwoKeys(pair(reader)?),
            _ => return Err(DecodeError::Invalid("the evidence is of no known kind")),
        })
    }
}
