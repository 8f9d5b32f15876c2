//! The protocol's encodings, and what can be proved with them.

use std::sync::LazyLock;

use rootbook_model::SECRET;
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

use crate::chain::{CHAIN, TRUST, UNSLICED, credential, dispute, entry};
use crate::target::{Target, tagged};

/// Whatever decodes has those very bytes as its one encoding.
pub const ENCODINGS: Target = Target {
    name: "encodings",
    seeds: || {
        let stage = &CHAIN[1];
        let mut seeds = vec![
            stage.published.header().encode(),
            stage.published.signed.encode(),
            stage.published.encode(),
            stage.model.assets.encode(),
            stage.model.totals(0).encode(),
            stage.cosignature(1).encode(),
            stage.attested().encode(),
            stage.answer(&[entry(0), entry(1)]).encode(),
            ProofRequest { batch: Some(BatchNumber(1)), tags: vec![entry(1).0] }.encode(),
            credential(1).encode(),
            credential(1).certificate.encode(),
            FrameKind::Slice.prefix(100).to_vec(),
        ];
        seeds.extend([stage.slices(Form::Open), stage.slices(Form::Blind), accusations()].concat());
        seeds
    },
    check: |input| {
        let decoders = [
            round_trip::<Header>,
            round_trip::<SignedHeader>,
            round_trip::<Published>,
            round_trip::<AssetList>,
            round_trip::<Totals>,
            round_trip::<Cosignature>,
            round_trip::<Attested>,
            round_trip::<ProofAnswer>,
            round_trip::<ProofRequest>,
            round_trip::<Credential>,
            round_trip::<Certificate>,
            round_trip::<SliceHead>,
            round_trip::<Evidence>,
            slice_round_trip::<OpenRecord>,
            slice_round_trip::<BlindRecord>,
            prefix_round_trip,
        ];
        decoders.iter().filter(|decodes| decodes(input)).count() > 0
    },
};

fn round_trip<T: Encoded>(input: &[u8]) -> bool {
    T::decode(input).map(|value| assert_eq!(value.encode(), input)).is_ok()
}

fn slice_round_trip<R: Record>(input: &[u8]) -> bool {
    let Ok((head, records)) = decode_slice::<R>(input) else { return false };
    let blinder = head.blinder.unwrap_or_default();
    assert_eq!(encode_slice(head.batch, head.slice, blinder, records), input);
    true
}

fn prefix_round_trip(input: &[u8]) -> bool {
    let read = input.try_into().ok().and_then(|prefix| FrameKind::read_prefix(prefix).ok());
    read.map(|(kind, length)| assert_eq!(kind.prefix(length), input)).is_some()
}

/// Deleted, present and never seen. Each bit of an input's first byte asks for one.
fn asked(choice: u8) -> Vec<(Tag, Asset)> {
    static ENTRIES: LazyLock<[(Tag, Asset); 8]> =
        LazyLock::new(|| [0, 1, 2, 4, 5, 20, 30, 31].map(entry));
    (0..8).filter(|bit| choice >> bit & 1 == 1).map(|bit| ENTRIES[bit]).collect()
}

/// Only the true balances verify, and only with the one proof.
pub const PROOFS: Target = Target {
    name: "proofs",
    seeds: || {
        let seed = |choice| tagged(choice, CHAIN[2].answer(&asked(choice)).encode());
        [1, 2, 4, 8, 64, 3, 0x55, 0xFF].map(seed).into()
    },
    check: |input| {
        let Some((&choice, encoded)) = input.split_first() else { return false };
        let Ok(answer) = ProofAnswer::decode(encoded) else { return false };
        let (stage, entries) = (&CHAIN[2], asked(choice));
        let root = stage.published.header().post_root;
        let Ok(holdings) = answer.verify(&root, &entries) else { return false };
        let truth = stage.answer(&entries);
        assert!(truth.balances.into_iter().map(Holding::from).eq(holdings));
        assert_eq!(answer.proof, truth.proof);
        true
    },
};

/// A receipt that verifies states what the books held at its batch.
pub const RECEIPTS: Target = Target {
    name: "receipts",
    seeds: || {
        let receipt = |(batch, account): (usize, u8)| {
            let (stage, entry) = (&CHAIN[batch], entry(account));
            let (answer, root) = (stage.answer(&[entry]), stage.attested());
            serde_json::to_vec(&Receipt::new(&credential(account), entry.1, answer, root)).unwrap()
        };
        [(0, 0), (1, 0), (1, 1), (1, 2), (2, 2)].map(receipt).into()
    },
    check: |input| {
        let Ok(receipt) = serde_json::from_slice::<Receipt>(input) else { return false };
        let Ok(statement) = receipt.verify(&TRUST) else { return false };
        let stage = &CHAIN[statement.header.batch.0 as usize];
        let balance = stage.balance(&SECRET.tag(&statement.account, &statement.asset));
        assert_eq!(
            (&statement.header, statement.holding),
            (stage.published.header(), balance.into())
        );
        assert_eq!(statement.cosigners, 2);
        true
    },
};

fn disputes() -> [SliceDispute; 4] {
    [
        dispute(1, Form::Open),
        dispute(1, Form::Blind),
        dispute(2, Form::Open),
        dispute(2, Form::Blind),
    ]
}

/// Every kind of evidence, made of things that an honest ledger signed.
pub fn accusations() -> Vec<Vec<u8>> {
    let pair = |first: usize, second: usize| {
        Box::new([first, second].map(|batch| UNSLICED[batch].published.signed))
    };
    let others = [
        Evidence::Fork(pair(1, 1)),
        Evidence::BrokenLink(pair(1, 2)),
        Evidence::Incoherent(Box::new(UNSLICED[1].published.clone())),
        Evidence::BadAssets { headers: pair(0, 1), list: UNSLICED[1].model.assets.encode() },
        Evidence::TwoKeys(Box::new([1, 2].map(|account| credential(account).certificate))),
    ];
    let slices = disputes().map(|dispute| Evidence::BadSlice(Box::new(dispute)));
    others.into_iter().chain(slices).map(|evidence| evidence.encode()).collect()
}

/// Nothing convicts an honest ledger.
pub const EVIDENCE: Target = Target {
    name: "evidence",
    seeds: accusations,
    check: |input| {
        let Ok(evidence) = Evidence::decode(input) else { return false };
        let unfounded =
            evidence.check(&TRUST.keyring()).expect_err("an honest ledger is convicted");
        unfounded == Unfounded::NoFault
    },
};

/// A dishonest ledger signs whatever delta the input holds, and only the true one passes replay.
pub const DISPUTES: Target = Target {
    name: "disputes",
    seeds: || disputes().iter().map(Encoded::encode).collect(),
    check: |input| {
        let Ok(mut dispute) = SliceDispute::decode(input) else { return false };
        let (form, digest) = (dispute.form(), Digest::of(&dispute.delta));
        let Some(summary) = dispute.after.table.get_mut(dispute.slice) else { return false };
        let signed = if form == Form::Open { &mut summary.open } else { &mut summary.blind };
        let is_true_delta = std::mem::replace(signed, digest) == digest;
        let passes = dispute.replay() == Err(Unfounded::NoFault);
        let is_honest =
            |published| UNSLICED.iter().any(|stage| stage.published.signed == published);
        assert!(
            is_true_delta || !passes || !is_honest(dispute.after.signed),
            "a second delta passes"
        );
        passes
    },
};
