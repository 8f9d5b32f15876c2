//! The control records outside the cluster: beside the anchor, which orders them, and in the store.
//!
//! Each has a name beside the anchor that can be taken only once. So of two records with one number, only
//! one ever joins the chain, whether or not any ledger node runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_client::folder::Records;
use rootbook_feed::SHUT_OUT_MARK;
use rootbook_objects::{Creation, Objects, Patient};
use rootbook_protocol::{BatchNumber, Digest};
use rootbook_rpc::SignedRecord;
use rootbook_store::{Document, HistoryStore, Name};
use tokio::sync::Mutex;

#[derive(Clone)]
pub struct AnchoredRecords(pub(super) Arc<dyn Objects>);

fn name(number: u64) -> String {
    format!("control/{number:010}")
}

impl AnchoredRecords {
    /// The same, through a store that is [waited for](Patient).
    #[must_use]
    pub fn patient(self) -> Self {
        Self(Arc::new(Patient(self.0)))
    }

    /// Those from `first` on. Nothing says yet who has signed them.
    pub async fn from(&self, first: u64) -> Result<Vec<SignedRecord>> {
        let mut found = Vec::new();
        while let Some(record) = self.read(first + found.len() as u64).await? {
            found.push(record);
        }
        Ok(found)
    }

    async fn read(&self, number: u64) -> Result<Option<SignedRecord>> {
        let Some(bytes) = self.0.read(&name(number)).await? else { return Ok(None) };
        let record = SignedRecord::decode(&bytes).with_context(|| {
            format!(
                "`{}` beside the anchor is damaged: replace that with `rootbook anchor found`",
                name(number)
            )
        });
        record.map(Some)
    }

    /// Gives the record that now has that number, which may be a rival. `held` leads up to `next`.
    pub async fn claim(&self, held: &Records, next: &SignedRecord) -> Result<SignedRecord> {
        self.refill(held).await?;
        if self.0.create(&name(next.number()), next.encode().into()).await? == Creation::Created {
            return Ok(next.clone());
        }
        self.read(next.number()).await?.context("the anchor has lost a control record just now")
    }

    /// Whether `claimant` is the first to redeem the token of that key.
    pub async fn redeem(&self, first_key: [u8; 32], claimant: Digest) -> Result<bool> {
        let name = format!("joined/{}", Digest(first_key));
        let own = format!("{}\n", Digest::of(&claimant.0));
        let _or_taken_by_a_repeat = self.0.create(&name, own.clone().into()).await?;
        Ok(self.0.read(&name).await?.context("the anchor has lost a note just now")? == own)
    }

    /// Gives a new anchor, or one that went back, the records that it lacks. They go oldest first, so
    /// that an old copy of the cluster folder finds its next number taken.
    pub async fn refill(&self, held: &Records) -> Result<()> {
        let mut lacked = Vec::new();
        for own in held.numbers()?.into_iter().rev().filter_map(|number| held.get(number)) {
            let Some(bytes) = self.0.read(&name(own.number())).await? else {
                lacked.push(own);
                continue;
            };
            // A damaged one still keeps its number from being taken.
            ensure!(
                !SignedRecord::decode(&bytes).is_ok_and(|it| it.digest() != own.digest()),
                "the anchor has another control record {0} than this folder: remove control-{0}.json \
                 and any later one, and make those changes again",
                own.number()
            );
            break;
        }
        for own in lacked.into_iter().rev() {
            let _judged_next_time = self.0.create(&name(own.number()), own.encode().into()).await?;
        }
        Ok(())
    }
}

/// Keeps the records and the shut-outs in the store, where a restore finds them once no server is left.
#[derive(Default)]
pub struct RecordFiler {
    /// Of the records that were read before, which spares reading them all each time.
    names: Mutex<BTreeMap<u64, Name>>,
}

impl RecordFiler {
    /// Gives the store those that it lacks.
    pub async fn file(&self, store: &HistoryStore, held: &Records) -> Result<()> {
        let stored = store.document_names(Document::Control, None).await?;
        let put = async |bytes: Vec<u8>| {
            let name = Name::Document(Document::Control, BatchNumber::GENESIS, Digest::of(&bytes));
            if !stored.contains(&name) {
                store.put_document(Document::Control, BatchNumber::GENESIS, bytes.into()).await?;
            }
            anyhow::Ok(name)
        };
        let mut names = self.names.lock().await;
        for number in held.numbers()? {
            if !names.get(&number).is_some_and(|name| stored.contains(name))
                && let Some(record) = held.get(number)
            {
                names.insert(number, put(record.encode()).await?);
            }
        }
        for shut_out in held.shut_outs() {
            put([SHUT_OUT_MARK, &shut_out.record.encode()].concat()).await?;
        }
        Ok(())
    }
}
