//! Naming the entry at which the ledger's tree parts from replay.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rootbook_admin::read_secret;
use rootbook_protocol::{Account, Amount, Asset, BlindRecord, OpenRecord, Path, SliceDispute};
use rootbook_protocol::{SliceFault, SliceWitness, ValueHash, decode_slice};
use serde::Serialize;

use super::difference::{self, Difference};
use super::tree::{Tree, Wanted};
use crate::commands::NotationFlag;
use crate::output::{counted, harmless};

#[derive(Args)]
#[command(mut_arg("decimal_mark", |flag| flag.requires("tree")))]
#[command(mut_arg("columns", |flag| flag.requires("tree")))]
pub struct Trees {
    /// The ledger's side, at the disputed batch: a dump of the books, or the slice's piece
    #[arg(long, value_name = "FILE")]
    pub tree: Option<PathBuf>,
    /// The same at the batch before, to name an entry that the batch does not touch
    #[arg(long, value_name = "FILE", requires = "tree")]
    before: Option<PathBuf>,
    /// The ledger secret, for a dump
    #[arg(long, value_name = "FILE", requires = "tree")]
    secret_file: Option<PathBuf>,
    #[command(flatten)]
    notation: NotationFlag,
}

#[derive(Serialize)]
pub struct Located {
    /// Whether the given tree has the subtree that the ledger signed.
    is_signed: bool,
    /// The first in path order, or `None` if the tree is what replay gives.
    difference: Option<Place>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Place {
    Entry {
        path: Path,
        account: Option<Account>,
        asset: Option<Asset>,
        /// In the dump at the disputed batch.
        line: Option<u64>,
        replay: Option<Value>,
        tree: Option<Value>,
    },
    Untouched {
        path: Path,
        bits: usize,
        entries: usize,
    },
}

#[derive(Serialize)]
struct Value {
    value_hash: ValueHash,
    balance: Option<Amount>,
}

impl Trees {
    /// `dispute` has been replayed, and has shown `fault`.
    pub fn locate(&self, dispute: &SliceDispute, fault: SliceFault) -> Result<Option<Located>> {
        let Some(file) = &self.tree else { return Ok(None) };
        if !matches!(fault, SliceFault::Subtree { .. } | SliceFault::Totals) {
            bail!("the delta itself is at fault ({fault}), so leave out --tree");
        }
        let (slicing, slice) = (dispute.after.header().slicing, dispute.slice);
        let assets = dispute.books.as_ref().map(|books| &books.assets);
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?;
        let wanted = Wanted { slicing, slice, assets, secret, notation: &self.notation };
        let tree = Tree::read(file, &wanted)?;
        let before = self.before.as_ref().map(|file| Tree::read(file, &wanted)).transpose()?;

        let (records, changes) = records_of(dispute)?;
        let difference = if let Some(before) = &before {
            let is_signed = before.subtree == dispute.before.table[slice].subtree;
            ensure!(is_signed, "--before is not the tree of batch {}", dispute.before.batch());
            difference::from_leaves(&before.leaves, &changes, &tree.leaves)
        } else {
            let (witness, top) = (
                SliceWitness::decode(&dispute.witness, slicing, slice)?,
                slicing.first_path(slice),
            );
            difference::from_witness(&witness, top, slicing.bits(), &changes, &tree.leaves)
        };

        let name = |difference| {
            let (path, replayed, held) = match difference {
                Difference::Entry { path, replayed, held } => (path, replayed, held),
                Difference::Untouched { path, bits, held } => {
                    return anyhow::Ok(Place::Untouched { path, bits, entries: held });
                }
            };
            let by_replay = match changes.binary_search_by_key(&path, |change| change.path) {
                Ok(place) => (records.get(place))
                    .and_then(|record| Some((*assets?.get(record.asset)?, record.amount))),
                Err(_) => before.as_ref().and_then(|before| before.holding(&path)),
            };
            let in_tree = tree.holding(&path);
            let row = tree.row(&path, &self.notation)?;
            let line = row.as_ref().map(|(line, _)| *line);
            let row = match (row, &before) {
                (None, Some(before)) => before.row(&path, &self.notation)?,
                (row, _) => row,
            };
            let value = |value_hash: Option<_>, holding: Option<(Asset, Amount)>| {
                Some(Value { value_hash: value_hash?, balance: holding.map(|(_, amount)| amount) })
            };
            Ok(Place::Entry {
                path,
                account: row.map(|(_, account)| account),
                asset: in_tree.or(by_replay).map(|(asset, _)| asset),
                line,
                replay: value(replayed, by_replay),
                tree: value(held, in_tree),
            })
        };
        let is_signed = tree.subtree == dispute.after.table[slice].subtree;
        Ok(Some(Located { is_signed, difference: difference.map(name).transpose()? }))
    }
}

/// The delta's open records, if the evidence has them, and its blind ones.
fn records_of(dispute: &SliceDispute) -> Result<(Vec<OpenRecord>, Vec<BlindRecord>)> {
    let Some(books) = &dispute.books else {
        return Ok((Vec::new(), decode_slice(&dispute.delta)?.1.collect()));
    };
    let records: Vec<OpenRecord> = decode_slice(&dispute.delta)?.1.collect();
    let changes: Option<_> = records.iter().map(|record| record.blind(&books.assets)).collect();
    Ok((records, changes.context("a record names an unknown asset")?))
}

impl fmt::Display for Located {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let not = if self.is_signed { "" } else { "not " };
        writeln!(
            formatter,
            "The given tree is {not}the one that the ledger signed for this slice."
        )?;
        match &self.difference {
            None => write!(formatter, "It has exactly the entries that replay gives."),
            Some(Place::Untouched { path, bits, entries }) => write!(
                formatter,
                "It first differs from replay where the batch changes nothing: in its {} whose \
                 paths start with the first {bits} bits of {path}. Give --before to name the entry.",
                counted(*entries as u64, "entry", "entries")
            ),
            Some(Place::Entry { path, account, asset, line, replay, tree }) => {
                write!(formatter, "It first differs from replay at path {path}")?;
                if let Some(account) = account {
                    write!(formatter, ", account {}", harmless(account.as_str()))?;
                }
                asset.iter().try_for_each(|asset| write!(formatter, ", asset {asset}"))?;
                line.iter().try_for_each(|line| write!(formatter, ", line {line}"))?;
                let [replay, tree] = [replay, tree].map(|value| match value {
                    None => "no entry".to_owned(),
                    Some(Value { balance: Some(balance), .. }) => balance.to_string(),
                    Some(Value { value_hash, .. }) => format!("the value hash {value_hash}"),
                });
                write!(formatter, ":\n  replay gives {replay}\n  the tree has {tree}")
            }
        }
    }
}
