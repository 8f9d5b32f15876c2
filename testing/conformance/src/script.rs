//! A chain of batches, and the steps that put it to an auditor or a verifier.

use std::fmt;

use rootbook_model::{Draft, LEDGER_SEEDS, Model, Write, key, trust};
use rootbook_protocol::{Cosignature, Encoded, Form, Path, Root};
use serde_json::json;

use crate::forgery::Forgery;
use crate::{Case, Expected, Hex, Request, Step};

/// Any part of a script can be dropped and leave a valid one, which is what shrinking relies on.
#[derive(Clone, Debug)]
pub struct Script {
    pub form: Form,
    pub slice_bits: u8,
    /// Genesis comes first.
    pub batches: Vec<Vec<Write>>,
    /// The batch whose header hands over to a key that the trust file lacks.
    pub handover: Option<usize>,
    /// Done to the last batch, if that gives it something to work on.
    pub forgery: Option<Forgery>,
}

const AUDITOR_SEED: u8 = 1;

/// A batch as an auditor receives it.
#[derive(Clone)]
pub struct Delivery {
    pub published: Vec<u8>,
    pub assets: Option<Vec<u8>>,
    pub slices: Vec<Vec<u8>>,
}

impl Delivery {
    pub fn of(draft: &Draft, form: Form) -> Self {
        Self {
            published: draft.sign().encode(),
            assets: (form == Form::Open).then(|| draft.assets.clone()),
            slices: (0..draft.slices.len()).map(|slice| draft.slice_bytes(form, slice)).collect(),
        }
    }

    /// What a `start` or `batch` request carries.
    pub fn within(request: &Request) -> Option<Self> {
        let (Request::Start { published, assets, pieces: slices, .. }
        | Request::Batch { published, assets, slices }) = request
        else {
            return None;
        };
        let bytes = |hex: &Hex| hex.0.clone();
        let slices = slices.iter().map(bytes).collect();
        Some(Self { published: bytes(published), assets: assets.as_ref().map(bytes), slices })
    }

    pub fn into_batch(self, expect: Expected) -> Step {
        let (published, assets) = (Hex(self.published), self.assets.map(Hex));
        let slices = self.slices.into_iter().map(Hex).collect();
        Step { request: Request::Batch { published, assets, slices }, expect }
    }

    pub fn into_start(self, form: Form, expect: Expected) -> Step {
        let (published, assets) = (Hex(self.published), self.assets.map(Hex));
        let (seed, pieces) =
            (Hex(vec![AUDITOR_SEED; 32]), self.slices.into_iter().map(Hex).collect());
        Step {
            request: Request::Start { trust: trust(), form, seed, published, assets, pieces },
            expect,
        }
    }
}

/// The answer of an auditor that started at batch `since` and accepts `draft`.
pub fn accepted(draft: &Draft, form: Form, since: u64) -> Expected {
    let header = draft.sign().signed.header;
    let cosignature =
        Cosignature::new(&header, form, header.slicing.all(), since, &key(AUDITOR_SEED));
    Expected::Ok(json!({"root": header.post_root, "cosignature": cosignature}))
}

impl Script {
    pub fn new(form: Form, slice_bits: u8, batches: Vec<Vec<Write>>) -> Self {
        Self { form, slice_bits, batches, handover: None, forgery: None }
    }

    pub fn writes(&self) -> usize {
        self.batches.iter().map(Vec::len).sum()
    }

    pub fn for_auditor(&self, name: &str) -> Case {
        let (form, mut model, mut steps) = (self.form, Model::new(self.slice_bits), Vec::new());
        for (batch, writes) in self.batches.iter().enumerate() {
            if self.handover == Some(batch) {
                model.next_signer = LEDGER_SEEDS[2];
            }
            let forgery = self.forgery.filter(|_| batch > 0 && batch + 1 == self.batches.len());
            let before = forgery.map(|forgery| (forgery, model.clone()));
            let draft = model.commit(writes);
            let (delivery, expect) = (Delivery::of(&draft, form), accepted(&draft, form, 0));
            match before.and_then(|(forgery, before)| forgery.steps(form, &before, &model, &draft))
            {
                Some(forged) => steps.extend(forged),
                None if batch == 0 => steps.push(delivery.into_start(form, expect)),
                None => steps.push(delivery.into_batch(expect)),
            }
        }
        Case { name: name.to_owned(), steps }
    }

    /// Asks for the last batch's root, and has a proof checked for some of the paths it wrote.
    pub fn for_verifier(&self, name: &str) -> Case {
        let mut model = Model::new(0);
        let root = model.commit(&self.batches.concat()).header.post_root;
        let leaves = model.leaves().iter().rev().map(|leaf| (leaf.path, leaf.value_hash)).collect();
        let mut case =
            Case::single(name, Request::Root { leaves }, Expected::Ok(json!({"root": root})));
        let written = self.batches.iter().flatten().rev().take(8);
        let paths: Vec<_> = written.map(|write| model.entry(write).blind.path).collect();
        case.steps.extend((!paths.is_empty()).then(|| proof_step(&model, root, paths)));
        case
    }
}

pub fn proof_step(model: &Model, root: Root, paths: Vec<Path>) -> Step {
    let value = |path| model.entries.get(path).map(|entry| entry.blind.value_hash);
    let expect = Expected::Ok(json!({"values": paths.iter().map(value).collect::<Vec<_>>()}));
    Step { request: Request::Proof { root, proof: Hex(model.prove(&paths).0), paths }, expect }
}

impl fmt::Display for Script {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "  {} form, slice_bits {}", self.form, self.slice_bits)?;
        for (batch, writes) in self.batches.iter().enumerate() {
            let handover = if self.handover == Some(batch) { ", a handover" } else { "" };
            writeln!(formatter, "  batch {batch}{handover}")?;
            for write in writes {
                match write {
                    Write::Row { account, asset, amount } => {
                        writeln!(formatter, "    {account} {asset} = {amount}")
                    }
                    Write::Crafted(leaf) => {
                        writeln!(formatter, "    {} = {}", leaf.path, leaf.value_hash)
                    }
                }?;
            }
        }
        self.forgery
            .iter()
            .try_for_each(|forgery| writeln!(formatter, "  forged: {}", forgery.name))
    }
}
