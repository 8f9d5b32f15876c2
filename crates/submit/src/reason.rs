//! Why the ledger rejects a batch.

use rootbook_protocol::{Amount, Asset, Total};
use serde::{Deserialize, Serialize};

use crate::Flow;

const WAY_ON: &str = "mend the batch, or have `rootbook approve` let it pass";

/// Why a batch was rejected. Rows count from 0, and no reason repeats an account. Only a limit's has
/// amounts, which are in quotes so that a status can leave them out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "code", rename_all = "snake_case")]
pub enum Reason {
    /// `row` is the entry's first debit.
    #[error("overdraft: the balance would fall below zero")]
    Overdraft { row: u32 },
    /// `row` is the entry's first credit.
    #[error("overflow: the balance would pass the largest amount")]
    Overflow { row: u32 },
    #[error("duplicate: a batch of balances may name each account and asset only once")]
    Duplicate { row: u32, first_row: u32 },
    #[error("an account must be 1 to 128 bytes of UTF-8")]
    BadAccount { row: u32 },
    #[error("an asset must be 1 to 20 characters of A-Z 0-9 . _ -")]
    BadAsset { row: u32 },
    #[error("a balance cannot be negative")]
    NegativeBalance { row: u32 },
    #[error("this row's asset is not listed, and too many assets are: the most is {limit}")]
    TooManyAssets { row: u32, limit: u32 },
    #[error("too many rows: this ledger takes at most {limit} in a batch")]
    TooManyRows { limit: u32 },
    #[error("the request is not in a format that the ledger reads")]
    Unreadable,
    /// The id stays saved, with the rows that it had.
    #[error("this id is already saved, as batch {batch}, with different rows")]
    SavedWithOtherRows { batch: u64 },
    /// The id stays saved, with these rows and the note that it had, if any.
    #[error("this id is already saved, as batch {batch}, without this note")]
    SavedWithOtherNote { batch: u64 },
    #[error("ids must increase, and the last saved id is {last_id}")]
    IdTooLow { last_id: u64 },
    #[error("this id would leave too few for later batches: the highest allowed is {highest_id}")]
    IdTooHigh { highest_id: u64 },
    #[error("it must follow id {after}, but the last saved id is {last_id}")]
    NotAfter { after: u64, last_id: u64 },
    #[error("it must follow id {after}, and that or an earlier batch of its pipeline was rejected")]
    AfterRejected { after: u64 },
    #[error("not saved, and every attempt under way has been ended; it may be submitted again")]
    Fenced,
    #[error("the ledger's disk is full; submit it again once there is room")]
    DiskFull,
    #[error("limit: {asset} is not among the assets that the limits list; {WAY_ON}")]
    AssetNotAllowed { row: u32, asset: Asset },
    #[error(r#"limit: the batch adds "{amount}" {asset}, and the most is "{most}"; {WAY_ON}"#)]
    TooMuchIn { asset: Asset, amount: Total, most: Amount },
    #[error(r#"limit: the batch removes "{amount}" {asset}, and the most is "{most}"; {WAY_ON}"#)]
    TooMuchOut { asset: Asset, amount: Total, most: Amount },
    #[error(r#"limit: "{amount}" {asset} would be owed, and the most is "{most}"; {WAY_ON}"#)]
    TooMuchOwed { asset: Asset, amount: Total, most: Amount },
    #[error(
        r#"limit: the total of {asset} moves by "{change}", but its stated flow is "{flow}"; {WAY_ON}"#
    )]
    Unbalanced { asset: Asset, change: Flow, flow: Flow },
}

impl Reason {
    /// The most broken limits that a rejection lists.
    pub const MAX_BREACHES: usize = 2_000;

    /// The asset whose limit the batch breaks, if that is the reason. An approval lets it pass.
    pub fn limited_asset(&self) -> Option<Asset> {
        match *self {
            Self::AssetNotAllowed { asset, .. }
            | Self::TooMuchIn { asset, .. }
            | Self::TooMuchOut { asset, .. }
            | Self::TooMuchOwed { asset, .. }
            | Self::Unbalanced { asset, .. } => Some(asset),
            _ => None,
        }
    }

    /// What to say after this reason, given the `breaches` that came with it. An approval waives them
    /// all, so nobody may be asked for one by the first alone.
    pub fn other_breaches(&self, breaches: &[Self]) -> String {
        let clause = |breach: &Self| {
            let text = breach.to_string();
            let text = text.trim_start_matches("limit: ").trim_end_matches(WAY_ON);
            text.trim_end_matches("; ").to_owned()
        };
        match breaches {
            _ if self.limited_asset().is_none() => String::new(),
            [] => ". It may break other limits too, which a new submit would list".into(),
            [_] => String::new(),
            [_, others @ ..] => {
                let rest =
                    if breaches.len() < Self::MAX_BREACHES { "" } else { "; and perhaps more" };
                let others = Vec::from_iter(others.iter().map(clause)).join("; ");
                format!(". An approval would pass these too: {others}{rest}")
            }
        }
    }

    /// The row at fault, if one is.
    pub fn row(&self) -> Option<u32> {
        match *self {
            Self::Overdraft { row }
            | Self::Overflow { row }
            | Self::Duplicate { row, .. }
            | Self::BadAccount { row }
            | Self::BadAsset { row }
            | Self::NegativeBalance { row }
            | Self::AssetNotAllowed { row, .. }
            | Self::TooManyAssets { row, .. } => Some(row),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An earlier release gives this reason to a debit too, though that would list nothing.
    #[test]
    fn a_full_list_of_assets_is_blamed_only_for_lacking_the_rows_asset() {
        let message = Reason::TooManyAssets { row: 0, limit: 2 }.to_string();
        assert!(message.starts_with("this row's asset is not listed"), "{message}");
    }
}
