//! The ledger of the spec's worked example.

use std::ops::{Deref, DerefMut};

pub use rootbook_model::{LEDGER as ID, key, walk};
use rootbook_model::{Model, Stamp, Write};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

pub fn asset(name: &str) -> Asset {
    name.parse().unwrap()
}

/// A model, and its newest batch as it was published or forged.
#[derive(Clone)]
pub struct Ledger {
    model: Model,
    pub head: Published,
}

impl Deref for Ledger {
    type Target = Model;

    fn deref(&self) -> &Model {
        &self.model
    }
}

impl DerefMut for Ledger {
    fn deref_mut(&mut self) -> &mut Model {
        &mut self.model
    }
}

fn write((account, name, amount): &(&str, &str, &str)) -> Write {
    Write::row(account, name, amount.parse::<Amount>().unwrap().0)
}

impl Ledger {
    pub fn example(slice_bits: u8) -> Self {
        let secret = Secret(std::array::from_fn(|byte| byte as u8));
        let mut model = Model { secret, stamp: Stamp::regular, ..Model::new(slice_bits) };
        let rows = [("1001", "BTC", "0.5"), ("1001", "USDT", "1250.75"), ("1002", "BTC", "2")];
        Self { head: model.commit(&rows.each_ref().map(write)).sign(), model }
    }

    pub fn records(&mut self, rows: &[(&str, &str, &str)]) -> Vec<OpenRecord> {
        let mut records: Vec<_> = rows.iter().map(|row| self.entry(&write(row)).open).collect();
        records.sort_by_key(|record| record.tag.path());
        records
    }

    /// Publishes the records as they are, valid or not. Gives the delta's slices, open and blind.
    pub fn commit(&mut self, records: &[OpenRecord]) -> Vec<[Vec<u8>; 2]> {
        let slices = self.by_slice(records.iter().map(|&record| self.in_both_forms(record)));
        let draft = self.commit_as_given(slices);
        self.head = draft.sign();
        let encode = |slice| [Form::Open, Form::Blind].map(|form| draft.slice_bytes(form, slice));
        (0..self.slicing.count()).map(encode).collect()
    }

    /// Changes the newest batch, and signs it again.
    pub fn forge(&mut self, change: impl FnOnce(&mut Header, &mut [SliceSummary])) {
        let mut header = *self.head.header();
        change(&mut header, &mut self.head.table);
        header.table = SliceSummary::table_digest(&self.head.table);
        (self.head.signed, self.model.head) = (header.sign(&key(self.signer)), Some(header));
    }

    /// With the first ledger key alone. Auditors have the keys 1 to 3, and the first is open.
    pub fn trust(&self) -> Trust {
        let mut trust = rootbook_model::trust();
        trust.ledger_keys.truncate(1);
        trust
    }

    pub fn cosign(&self, auditor: u8, form: Form, slices: &str) -> Cosignature {
        Cosignature::new(
            self.head.header(),
            form,
            slices.parse().unwrap(),
            BatchNumber(0),
            &key(auditor),
        )
    }

    pub fn credential(&self, account: &str) -> Credential {
        Credential::issue(ID, &self.secret, account.parse().unwrap(), &key(self.signer))
    }

    pub fn receipt_with(&self, credential: &Credential, name: &str) -> Receipt {
        let path =
            credential.proof_key.nonce(&asset(name)).tag(credential.account(), &asset(name)).path();
        let all = self.slicing.all().to_string();
        let cosignatures =
            vec![self.cosign(1, Form::Open, &all), self.cosign(2, Form::Blind, &all)];
        let attested = Attested { header: self.head.signed, handovers: vec![], cosignatures };
        Receipt::new(credential, asset(name), self.answer(&[path]), attested)
    }

    pub fn receipt(&self, account: &str, name: &str) -> Receipt {
        self.receipt_with(&self.credential(account), name)
    }
}
