//! A small honest ledger: the source of seeds, and the truth that accepted input is held to.

use std::sync::{Arc, LazyLock};

use rootbook_feed::{Batch, LiveTrust};
use rootbook_model::{self as model, Draft, Model, Write};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

pub struct Stage {
    pub model: Model,
    pub draft: Draft,
    pub published: Published,
}

/// Genesis and two batches, in two slices.
pub static CHAIN: LazyLock<[Stage; 3]> = LazyLock::new(|| chain(1));
/// The same in one slice, where a walk from the root is also a walk within the slice.
pub static UNSLICED: LazyLock<[Stage; 3]> = LazyLock::new(|| chain(0));
pub static TRUST: LazyLock<Trust> = LazyLock::new(model::trust);

fn chain(slice_bits: u8) -> [Stage; 3] {
    let mut model = Model::new(slice_bits);
    let genesis = (0..12).map(|account| Write::row(account, "BTC", 1 + account)).collect();
    let first = vec![Write::row(0, "BTC", 0), Write::row(1, "BTC", 7), Write::row(1, "ETH", 9)];
    let second = vec![Write::row(2, "BTC", 0), Write::row(3, "BTC", 0), Write::row(20, "BTC", 1)];
    [genesis, first, second].map(|writes| {
        let draft = model.commit(&writes);
        Stage { model: model.clone(), published: draft.sign(), draft }
    })
}

pub fn live_trust() -> LiveTrust {
    tokio::sync::watch::channel(Arc::new(TRUST.clone())).1
}

pub fn entry(account: u8) -> (Tag, Asset) {
    let asset = "BTC".parse().unwrap();
    (model::SECRET.tag(&account.to_string().parse().unwrap(), &asset), asset)
}

pub fn credential(account: u8) -> Credential {
    let (account, key) = (account.to_string().parse().unwrap(), model::key(model::LEDGER_SEEDS[0]));
    Credential::issue(model::LEDGER, &model::SECRET, account, &key)
}

impl Stage {
    pub fn balance(&self, tag: &Tag) -> Amount {
        self.model.entries.get(&tag.path()).map_or(Amount::ZERO, |entry| entry.open.amount)
    }

    pub fn answer(&self, entries: &[(Tag, Asset)]) -> ProofAnswer {
        self.model.answer(&Vec::from_iter(entries.iter().map(|(tag, _)| tag.path())))
    }

    pub fn cosignature(&self, auditor: u8) -> Cosignature {
        let header = self.published.header();
        Cosignature::new(
            header,
            Form::Open,
            header.slicing.all(),
            BatchNumber(0),
            &model::key(auditor),
        )
    }

    pub fn attested(&self) -> Attested {
        let cosignatures = vec![self.cosignature(1), self.cosignature(2)];
        Attested { header: self.published.signed, handovers: Vec::new(), cosignatures }
    }

    pub fn slices(&self, form: Form) -> Vec<Vec<u8>> {
        (0..self.model.slicing.count()).map(|slice| self.draft.slice_bytes(form, slice)).collect()
    }

    pub fn batch(&self) -> Batch {
        let slices = self.slices(Form::Open).into_iter().map(Into::into).collect();
        Batch::whole(self.published.clone().into(), self.model.assets.clone().into(), slices)
    }
}

/// All that an auditor would show against a batch of `UNSLICED`, which is in fact sound.
pub fn dispute(batch: usize, form: Form) -> SliceDispute {
    let (before, after) = (&UNSLICED[batch - 1], &UNSLICED[batch]);
    let changes: Vec<_> = after.draft.slices[0].iter().map(|entry| entry.blind).collect();
    let walk = |path: &Path| Ok::<_, ()>(before.model.walk(path));
    let old = changes.iter().filter_map(|change| before.model.entries.get(&change.path));
    SliceDispute {
        before: before.published.clone(),
        after: after.published.clone(),
        slice: 0,
        delta: after.draft.slice_bytes(form, 0),
        witness: SliceWitness::gather(before.model.slicing, 0, &changes, walk).unwrap(),
        books: (form == Form::Open).then(|| OpenBooks {
            assets: after.model.assets.clone(),
            blinder: model::SECRET.blinder(&model::LEDGER, before.published.batch(), 0),
            totals: before.model.totals(0),
            replaced: old.map(|entry| entry.open).collect(),
        }),
    }
}
