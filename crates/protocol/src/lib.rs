//! Rootbook's encodings, hashing rules and checks, as `docs/spec.md` defines them.
//!
//! Nothing here touches a file, clock, thread or socket, and no input makes it panic. Read it in
//! this order. The first four rows take a user from a balance to a receipt.
//!
//! | Subject | Modules |
//! |---|---|
//! | From a balance to the root | `codec`, `amount`, `entry`, `tree`, `proof` |
//! | What the ledger signs | `numbers`, `keys`, `slicing`, `header` |
//! | Whose signatures count | `keyring`, `cosignature`, `requirement`, `trust` |
//! | What a user checks | `answer`, `certificate`, `receipt`, `joint_receipt`, `moment` |
//! | An account over a period | `changes`, `list_signature`, `account_statement` |
//! | What an auditor replays | `assets`, `delta`, `totals`, `published`, `frame` |
//! | What it shows when the ledger is wrong | `witness`, `dispute`, `evidence` |
//! | What the exchange shows the public | `liabilities` |
//! | Who may ask, where links expire | `token` |
#![forbid(unsafe_code)]

mod account_statement;
mod amount;
mod answer;
mod assets;
mod auditor;
mod certificate;
mod changes;
mod codec;
mod cosignature;
mod delta;
mod dispute;
mod earlier_term;
mod entry;
mod evidence;
mod frame;
mod header;
mod joint_receipt;
mod keyring;
mod keys;
mod liabilities;
mod list_signature;
mod moment;
mod numbers;
mod proof;
mod published;
mod receipt;
mod requirement;
mod slicing;
mod strict;
mod token;
mod totals;
mod tree;
mod trust;
mod trust_error;
mod witness;

pub use account_statement::{AccountStatement, Balance, StatementError, Vouched};
pub use amount::{Amount, AmountError};
pub use answer::{AnswerError, AttestedAnswer, Holding, ProofAnswer, ProofRequest};
pub use assets::{AssetIndex, AssetList, AssetListError};
pub use auditor::Auditor;
pub use certificate::{Certificate, Credential};
pub use changes::{Change, ChangeList, ListError, Period};
pub use codec::{DecodeError, Digest, Encoded, Reader, sha256};
pub use cosignature::Cosignature;
pub use delta::{BlindRecord, Form, OpenRecord, Record, SliceHead};
pub use delta::{decode_slice, encode_slice};
pub use dispute::{OpenBooks, SliceDispute, SliceFault, Unfounded};
pub use earlier_term::EarlierTerm;
pub use entry::{Account, Asset, Blinder, NameError, Nonce, ProofKey, Secret, Tag, value_hash};
pub use evidence::{Evidence, Fault, Finding};
pub use frame::FrameKind;
pub use header::{Header, HeaderHash, LedgerId, LinkError, SignedHeader};
pub use joint_receipt::{Claim, JointReceipt};
pub use keyring::{Keyring, LedgerKey};
pub use keys::{KeyId, PublicKey, Signature, SigningKey};
pub use liabilities::{Endorsement, Liabilities, OpenedSlice, Opening, Owed};
pub use liabilities::{TotalsError, TotalsStatement};
pub use list_signature::{ListSignature, Mandate, Signer};
pub use moment::{Dated, Moment};
pub use numbers::{BatchId, BatchNumber};
pub use proof::{PathProof, Proof, ProofError};
pub use published::{Published, SliceSummary, TopTree};
pub use receipt::{Receipt, ReceiptError, Statement};
pub use requirement::Requirement;
pub use slicing::{SliceRange, Slicing};
pub use strict::Strict;
pub use token::{DayKey, Token, TokenAnswer, TokenRequest, UserRequest};
pub use totals::{Total, Totals};
pub use tree::{Hash, Leaf, Path, Root, Subtree, ValueHash};
pub use trust::{Attested, Trust, Trusted};
pub use trust_error::TrustError;
pub use witness::SliceWitness;

/// How many of the latest roots are always provable.
pub const PROVABLE_ROOTS: u64 = 100;
