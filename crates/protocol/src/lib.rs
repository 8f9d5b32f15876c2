//! Rootbook's encodings, hashing rules and checks, as `docs/spec.md` defines them.
//!
//! Nothing here touches a file, clock, thread or socket, and no input makes it panic. The modules
//! are listed in reading order: each needs only those above it.
#![forbid(unsafe_code)]

// Bytes.
mod codec;

// The commitment: from an account's balance to the root.
mod amount;
mod entry;
mod tree;

// Who signs, and what.
mod joint_receipt;
mod keys;

mod slicing;

mod assets;
mod delta;
mod totals;

mod header;

mod published;

mod cosignature;
mod trust;

// What a user checks.
mod proof;

mod answer;
mod certificate;
mod receipt;

// What the exchange shows the public.
mod liabilities;

// What an auditor receives, and what it shows when the ledger is wrong.
mod frame;
mod witness;

mod dispute;
mod evidence;

pub use amount::{Amount, AmountError};
pub use answer::{AnswerError, Holding, ProofAnswer, ProofRequest};
pub use assets::{AssetIndex, AssetList, AssetListError};
pub use certificate::{Certificate, Credential};
pub use codec::{DecodeError, Digest, Encoded, Reader, sha256};
pub use cosignature::Cosignature;
pub use delta::{BlindRecord, Blinder, Form, OpenRecord, Record, SliceHead};
pub use delta::{decode_slice, encode_slice};
pub use dispute::{OpenBooks, SliceDispute, SliceFault};
pub use entry::{Account, Asset, NameError, Nonce, ProofKey, Secret, Tag, value_hash};
pub use evidence::{Evidence, Fault, Finding, Unfounded};
pub use frame::FrameKind;
pub use header::{Header, HeaderHash, LedgerId, LinkError, SignedHeader};
pub use joint_receipt::{Claim, JointReceipt};
pub use keys::{KeyId, PublicKey, Signature, SigningKey};
pub use liabilities::{Endorsement, Liabilities, OpenedSlice, Opening, Owed};
pub use liabilities::{TotalsError, TotalsStatement};
pub use proof::{PathProof, Proof, ProofError};
pub use published::{Crown, Published, SliceSummary};
pub use receipt::{Receipt, ReceiptError, Statement};
pub use slicing::{SliceRange, Slicing};
pub use totals::{Total, Totals};
pub use tree::{Hash, Leaf, Path, Root, Subtree, ValueHash};
pub use trust::{Attested, Auditor, Keyring, LedgerKey, Requirement, Trust, TrustError, Trusted};
pub use witness::Witness;

/// How many of the latest roots are always provable.
pub const PROVABLE_ROOTS: u64 = 100;
