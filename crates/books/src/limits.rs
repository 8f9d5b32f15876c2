//! The file of limits on batches.

use rootbook_submit::{AssetLimits, BatchLimits, Sign};

use crate::read::{AssetTable, Notation};
use crate::{Cause, Error, Input};

pub const LIMITS_COLUMNS: [&str; 5] = ["asset", "most_in", "most_out", "most_owed", "balanced"];
/// Stands for every asset that is not listed.
pub const OTHER_ASSETS: &str = "*";

/// An empty cell is no limit. A header with no rows is no limits at all.
pub fn read_limits(input: Input) -> Result<BatchLimits, Error> {
    let AssetTable { rows, notation, cut_line } = AssetTable::read(input, &LIMITS_COLUMNS)?;
    let mut all = BatchLimits::default();
    for (line, row) in rows {
        add(&mut all, row, notation).map_err(|cause| cause.at(line))?;
    }
    cut_line.map_or(Ok(all), |line| Err(Cause::LastRowCutShort.at(line)))
}

fn add(all: &mut BatchLimits, row: [String; 5], notation: Notation) -> Result<(), Cause> {
    let [asset, most_in, most_out, most_owed, balanced] = row;
    let most = |text: String| match text.is_empty() {
        true => Ok(None),
        false => notation.signed(&text).and_then(|most| match most.sign() {
            Sign::Plus => Ok(Some(most.amount())),
            Sign::Minus => Err(Cause::NegativeLimit),
        }),
    };
    let limits = AssetLimits {
        most_in: most(most_in)?,
        most_out: most(most_out)?,
        most_owed: most(most_owed)?,
        balanced: match balanced.to_ascii_lowercase().as_str() {
            "yes" | "true" => true,
            "no" | "false" | "" => false,
            _ => return Err(Cause::NotYesOrNo),
        },
    };
    let earlier = match asset.as_str() {
        "" => return Err(Cause::MissingValue("asset")),
        OTHER_ASSETS => all.others.replace(limits),
        name => all.listed.insert(name.parse().map_err(|_| Cause::Asset)?, limits),
    };
    earlier.map_or(Ok(()), |_| Err(Cause::RepeatedAsset))
}
