//! Made-up books, and rows against them.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rootbook_client::submit::{Row, Sign};
use rootbook_feed::Archive;
use rootbook_host::Host;
use rootbook_lanes::Lanes;
use rootbook_model::{LEDGER, Model, SECRET};
use rootbook_protocol::{Amount, Asset, AssetList, OpenRecord, Path, Slicing};
use rootbook_replica::GenesisSlice;

const SLICING: Slicing = Slicing::DEFAULT;
const ASSETS: u32 = 200;
const ENTRIES_AN_ACCOUNT: u32 = 8;
/// No run of debits empties it.
const OPENING_BALANCE: u128 = 1 << 70;

pub struct Books {
    entries: u32,
    next_new_entry: u32,
    assets: Arc<AssetList>,
}

/// A row that owns its account's name.
pub struct Line(String, Asset, Sign, u128);

impl Line {
    pub fn row(&self) -> Row<'_> {
        Row { account: &self.0, asset: self.1, sign: self.2, amount: self.3 }
    }
}

fn asset_of(entry: u32) -> u16 {
    let (account, nth) = (entry / ENTRIES_AN_ACCOUNT, entry % ENTRIES_AN_ACCOUNT);
    ((account + nth * (ASSETS / ENTRIES_AN_ACCOUNT)) % ASSETS) as u16
}

impl Books {
    pub fn new(entries: u32) -> Result<Self> {
        let mut assets = AssetList::default();
        for asset in 0..ASSETS {
            assets.insert(format!("A{asset}").parse()?)?;
        }
        Ok(Self { entries, next_new_entry: entries, assets: Arc::new(assets) })
    }

    fn name(&self, entry: u32) -> (String, Asset) {
        let asset = self.assets.get(asset_of(entry)).expect("every asset is listed");
        ((entry / ENTRIES_AN_ACCOUNT).to_string(), *asset)
    }

    fn records(&self, entries: &[u32]) -> Vec<(Path, OpenRecord)> {
        let names = Vec::from_iter(entries.iter().map(|&entry| self.name(entry)));
        let names = Vec::from_iter(names.iter().map(|(account, asset)| (&**account, *asset)));
        let located = Lanes::fastest().locate(&SECRET, &names).into_iter().zip(entries);
        let amount = Amount(OPENING_BALANCE);
        located
            .map(|((tag, path), &n)| (path, OpenRecord { tag, asset: asset_of(n), amount }))
            .collect()
    }

    /// Writes batch 0. Tagging each entry twice spares holding them all.
    pub fn found(&self, host: &Host) -> Result<()> {
        const PART: usize = 1 << 16;
        let parts = host.workers.map((0..self.entries).step_by(PART), |first| {
            let entries = Vec::from_iter((first..self.entries).take(PART));
            let mut by_slice = vec![Vec::new(); SLICING.count()];
            for ((path, _), entry) in self.records(&entries).into_iter().zip(entries) {
                by_slice[SLICING.slice_of(&path)].push(entry);
            }
            by_slice
        });
        let table = host.workers.map(0..SLICING.count(), |slice| {
            let mut records = Vec::from_iter(parts.iter().flat_map(|it| self.records(&it[slice])));
            records.sort_unstable_by_key(|(path, _)| *path);
            let mut writer =
                GenesisSlice::create(&*host.disk, SLICING, slice, self.assets.clone())?;
            records.chunks(4096).try_for_each(|records| writer.push(records))?;
            writer.finish(&SECRET.blinder(&LEDGER, 0, slice))
        });
        let assets = AssetList::clone(&self.assets);
        let mut draft = Model { assets: assets.clone(), ..Model::new(SLICING.into()) }.commit(&[]);
        draft.table = table.into_iter().collect::<Result<_, _>>()?;
        draft.bind_root();
        Ok(Archive::found(&*host.disk, draft.sign(), assets)?)
    }

    /// Credits and debits of uniformly chosen entries. One in twenty makes a new entry, and a
    /// share of `hot` goes to four entries.
    pub fn draw(&mut self, random: &mut StdRng, rows: usize, hot: f64) -> Vec<Line> {
        let line = |_| {
            let (entry, sign) = if random.random_ratio(1, 20) {
                self.next_new_entry += 1;
                (self.next_new_entry, Sign::Plus)
            } else {
                let among = if random.random_bool(hot) { 4 } else { self.entries };
                (
                    random.random_range(0..among),
                    if random.random() { Sign::Plus } else { Sign::Minus },
                )
            };
            let (account, asset) = self.name(entry);
            Line(account, asset, sign, random.random_range(1..1 << 40))
        };
        (0..rows).map(line).collect()
    }
}
