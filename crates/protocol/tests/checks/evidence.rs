//! Evidence convicts a ledger that lied, and never one that did not.

use std::convert::Infallible;

use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};

use crate::ledger::{ID, Ledger, key, walk};
use crate::proofs::{cluster, subset};

fn witness(leaves: &[Leaf], changes: &[Leaf]) -> Proof {
    let prove = |path: &Path| Ok::<_, Infallible>(walk(leaves, path, 0));
    SliceWitness::gather(Slicing::new(0).unwrap(), 0, changes, prove).unwrap()
}

fn verdict(evidence: Evidence) -> Result<Fault, Unfounded> {
    assert_eq!(Evidence::decode(&evidence.encode()).as_ref(), Ok(&evidence));
    evidence.check(&Ledger::example(0).trust().keyring()).map(|finding| finding.fault)
}

/// Commits what `write` gives, lets `forge` change the table, and disputes the only slice.
fn dispute(
    form: Form,
    write: impl FnOnce(&mut Ledger) -> Vec<OpenRecord>,
    forge: impl FnOnce(&mut SliceSummary),
) -> SliceDispute {
    let before = Ledger::example(0);
    let mut after = before.clone();
    let records = write(&mut after);
    let [open, blind] = after.commit(&records).remove(0);
    after.forge(|_, table| forge(&mut table[0]));
    let changes: Vec<_> = records.iter().map(|new| new.blind(&after.assets).unwrap()).collect();
    SliceDispute {
        witness: witness(&before.leaves(), &changes),
        books: (form == Form::Open).then(|| OpenBooks {
            assets: after.assets.clone(),
            blinder: before.secret.blinder(&ID, BatchNumber(0), 0),
            totals: before.totals(0),
            replaced: changes
                .iter()
                .filter_map(|new| before.entries.get(&new.path))
                .map(|old| old.open)
                .collect(),
        }),
        delta: if form == Form::Open { open } else { blind },
        slice: 0,
        before: before.head,
        after: after.head,
    }
}

fn honest(ledger: &mut Ledger) -> Vec<OpenRecord> {
    ledger.records(&[("1001", "BTC", "0"), ("1002", "BTC", "3"), ("1003", "ETH", "1")])
}

#[test]
fn a_witness_replays_every_change_between_small_trees() {
    let mut ledger = Ledger::example(0);
    for (shared, step) in [(0, 1), (253, 5)] {
        let paths = cluster(shared);
        for (from, to) in (0..64 * 64).step_by(step).map(|pair| (pair / 64, pair % 64)) {
            let mut changes =
                [subset(&paths, from & !to, 0), subset(&paths, to & !from, 1)].concat();
            changes.sort();
            let (old, new) = (subset(&paths, from, 1), subset(&paths, to, 1));
            let delta = encode_slice(BatchNumber(1), 0, Blinder::ZERO, changes.iter().copied());
            ledger.head.table[0].subtree = Subtree::of(&old, 0);
            let (before, mut after) = (ledger.head.clone(), ledger.head.clone());
            let header = *before.header();
            let (previous, pre_root) = (header.hash(), header.post_root);
            after.signed.header =
                Header { batch: BatchNumber(1), id: BatchId(1), previous, pre_root, ..header };
            after.table[0].blind = Digest::of(&delta);
            after.table[0].subtree = Subtree::of(&new, 0);
            let witness = witness(&old, &changes);
            let dispute = SliceDispute { before, after, slice: 0, delta, witness, books: None };
            assert_eq!(dispute.replay(), Err(Unfounded::NoFault), "{from:06b} to {to:06b}");
        }
    }
}

#[test]
fn each_forged_summary_is_named() {
    for form in [Form::Open, Form::Blind] {
        let honest_dispute = dispute(form, honest, |_| {});
        let computed = honest_dispute.after.table[0].subtree;
        assert_eq!(verdict(Evidence::BadSlice(honest_dispute.into())), Err(Unfounded::NoFault));
        let wrong_hash = dispute(form, honest, |summary| summary.subtree.hash.0[0] ^= 1);
        let fault = SliceFault::Subtree { computed };
        assert_eq!(
            verdict(Evidence::BadSlice(wrong_hash.into())),
            Ok(Fault::BadSlice { slice: 0, fault })
        );
        assert_eq!(dispute(form, honest, |summary| summary.subtree.count += 1).replay(), Ok(fault));
    }
    let open = |forge: fn(&mut SliceSummary)| dispute(Form::Open, honest, forge).replay();
    assert_eq!(open(|summary| summary.totals.0[0] ^= 1), Ok(SliceFault::Totals));
    assert_eq!(open(|summary| summary.blind.0[0] ^= 1), Ok(SliceFault::BlindDigest));
}

#[test]
fn each_invalid_delta_is_named() {
    for form in [Form::Open, Form::Blind] {
        let replay = |write: fn(&mut Ledger) -> Vec<_>| dispute(form, write, |_| {}).replay();
        assert_eq!(replay(|l| l.records(&[("1002", "BTC", "2")])), Ok(SliceFault::NoOp));
        assert_eq!(replay(|l| l.records(&[("nobody", "BTC", "0")])), Ok(SliceFault::NoOp));
        assert_eq!(replay(|l| honest(l).into_iter().rev().collect()), Ok(SliceFault::Disordered));
        assert_eq!(replay(|l| l.records(&[("7", "BTC", "1"); 2])), Ok(SliceFault::Disordered));
    }
    let as_usdt =
        |l: &mut Ledger| vec![OpenRecord { asset: 1, ..l.records(&[("1002", "BTC", "2")])[0] }];
    assert_eq!(dispute(Form::Open, as_usdt, |_| {}).replay(), Ok(SliceFault::OtherAsset));
}

#[test]
fn damage_on_the_accusers_side_never_convicts_the_ledger() {
    let honest = Evidence::BadSlice(dispute(Form::Open, honest, |_| {}).into()).encode();
    let keyring = Ledger::example(0).trust().keyring();
    for position in 0..honest.len() {
        let mut damaged = honest.clone();
        damaged[position] ^= 1 << (position % 8);
        let convicts = Evidence::decode(&damaged).is_ok_and(|it| it.check(&keyring).is_ok());
        assert!(!convicts, "byte {position}");
    }
}

#[test]
fn faults_in_the_chain_are_named() {
    let genesis = Ledger::example(1);
    let next = |forge: fn(&mut Header)| {
        let mut ledger = genesis.clone();
        ledger.commit(&[]);
        ledger.forge(|header, _| forge(header));
        ledger.head
    };
    let link =
        |forge| verdict(Evidence::BrokenLink([genesis.head.signed, next(forge).signed].into()));
    assert_eq!(link(|_| {}), Err(Unfounded::NoFault));
    assert_eq!(link(|header| header.batch = BatchNumber(2)), Err(Unfounded::Unrelated));
    assert_eq!(
        link(|header| header.previous.0[0] ^= 1),
        Ok(Fault::BrokenLink(LinkError::Previous))
    );
    assert_eq!(link(|header| header.pre_root.0[0] ^= 1), Ok(Fault::BrokenLink(LinkError::PreRoot)));
    assert_eq!(link(|header| header.id = BatchId(0)), Ok(Fault::BrokenLink(LinkError::Id)));
    assert_eq!(link(|header| header.time_ms = 0), Ok(Fault::BrokenLink(LinkError::Time)));
    assert_eq!(link(|header| header.assets.0[0] ^= 1), Ok(Fault::BrokenLink(LinkError::Assets)));

    let fork = |forge| verdict(Evidence::Fork([next(|_| {}).signed, next(forge).signed].into()));
    assert_eq!(
        (fork(|_| {}), fork(|header| header.id = BatchId(9))),
        (Err(Unfounded::NoFault), Ok(Fault::Fork))
    );
    let table = |forge| verdict(Evidence::Incoherent(next(forge).into()));
    assert_eq!(table(|_| {}), Err(Unfounded::NoFault));
    assert_eq!(table(|header| header.post_root.0[0] ^= 1), Ok(Fault::Incoherent));
}

#[test]
fn a_rewritten_asset_list_and_a_second_proof_key_are_evidence() {
    let genesis = Ledger::example(0);
    let with_assets = |names: [&str; 3]| {
        let mut ledger = genesis.clone();
        ledger.assets = AssetList::default();
        ledger.records(&names.map(|name| ("1", name, "1")));
        ledger.commit(&[]);
        let headers = [genesis.head.signed, ledger.head.signed].into();
        verdict(Evidence::BadAssets { headers, list: ledger.assets.encode() })
    };
    assert_eq!(with_assets(["BTC", "USDT", "ETH"]), Err(Unfounded::NoFault));
    assert_eq!(with_assets(["USDT", "BTC", "ETH"]), Ok(Fault::BadAssets));

    let issue =
        |secret| Credential::issue(ID, &secret, "1001".parse().unwrap(), &key(0x22)).certificate;
    let two = |second| verdict(Evidence::TwoKeys([issue(genesis.secret), issue(second)].into()));
    assert_eq!(
        (two(genesis.secret), two(Secret::ZERO)),
        (Err(Unfounded::NoFault), Ok(Fault::TwoKeys))
    );
}

#[test]
fn a_bad_slice_is_for_the_auditors_of_its_own_form() {
    for form in [Form::Blind, Form::Open] {
        let dispute = dispute(form, honest, |summary| summary.subtree.count += 1);
        assert_eq!(Evidence::BadSlice(Box::new(dispute)).reveals(), Some(form));
    }
}
