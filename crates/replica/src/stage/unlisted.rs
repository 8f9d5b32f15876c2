//! Rows of assets that the ledger has not listed.
//!
//! An asset is listed only if somebody comes to hold it, and new ones are listed in byte order. So
//! no index is known until the close, and these rows wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rootbook_protocol::{Asset, AssetList, Slicing};
use rootbook_submit::{BadRows, Kind, Reason};

use super::error::StageError;
use super::net::Net;
use super::rows::Rows;
use super::tagging::{Run, TaggedRow};

#[derive(Default)]
pub struct Unlisted {
    rows: Rows,
    /// The asset of each row.
    names: Vec<Asset>,
}

impl Unlisted {
    pub fn take_from(&mut self, run: &Run) {
        self.rows.extend(run.unlisted().map(|(row, _)| row));
        self.names.extend(run.unlisted().map(|(_, name)| name));
    }

    /// Appends the new assets to `assets`, and gives the rows their indexes.
    pub fn list(
        mut self,
        kind: Kind,
        slicing: Slicing,
        assets: &mut Arc<AssetList>,
    ) -> Result<Run, StageError> {
        let mut first_rows = BTreeMap::new();
        for entry in self.rows.entries_from(0) {
            let first_row = match entry.duplicate(kind) {
                Some((_, first_row)) => Some(first_row),
                None if entry.added_to(Net::default()).is_zero() => None,
                None => entry.first_moving(None),
            };
            if let Some(row) = first_row {
                let first = first_rows.entry(self.names[entry.first_place()]).or_insert(row);
                *first = row.min(*first);
            }
        }
        for (asset, row) in first_rows {
            let full = |_| StageError::ListFull { row, fault: self.bad_rows(kind) };
            Arc::make_mut(assets).insert(asset).map_err(full)?;
        }

        // If an asset is still unlisted, each of its entries nets to nothing and makes no record.
        let index = |place: usize| assets.index_of(&self.names[place]).unwrap_or(0);
        let rows = self.rows.as_slice();
        let slices = Vec::from_iter(rows.iter().map(|row| slicing.slice_of(&row.path) as u8));
        Ok(Run::new(slicing, &slices, |place| TaggedRow { asset: index(place), ..rows[place] }))
    }

    /// Needs no slice, since each of these entries starts at zero.
    fn bad_rows(&mut self, kind: Kind) -> Option<BadRows> {
        let faults = self.rows.entries_from(0).filter_map(|entry| match entry.duplicate(kind) {
            Some((row, first_row)) => Some(Reason::Duplicate { row, first_row }.into()),
            None => entry.added_to(Net::default()).applied_to(0).err().map(|it| entry.blame(it)),
        });
        BadRows::join(faults)
    }
}
