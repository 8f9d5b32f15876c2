//! A chain of batches, and the steps that put it to an auditor or a verifier.

use std::fmt;

use rootbook_model::{LEDGER_SEEDS, Model, Write};
use rootbook_protocol::{BatchNumber, Form, Path, Root};
use serde_json::json;

use crate::delivery::{Delivery, accepted};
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
            let (delivery, expect) =
                (Delivery::of(&draft, form), accepted(&draft, form, BatchNumber::GENESIS));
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
