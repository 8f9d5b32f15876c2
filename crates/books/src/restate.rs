//! A batch file in our own words, for a reader that will not be told its columns or its decimal mark.

use std::io::Write;
use std::ops::ControlFlow;

use rootbook_protocol::Amount;
use rootbook_submit::{Kind, Row, Sign};
use serde_json::json;

use crate::read::amount_column;
use crate::{Error, Input, scan};

/// As JSON Lines, with each row on the line that it was on, so that a rejection names that line. A file
/// with no rows becomes a CSV header.
pub fn restate(input: Input, kind: Kind) -> Result<Vec<u8>, Error> {
    let column = amount_column(kind);
    let mut text = Vec::new();
    let mut next_line = 1;
    scan(input, |line, Row { account, asset, sign, amount }| {
        text.extend((next_line..line).map(|_| b'\n'));
        next_line = line + 1;
        let minus = if sign == Sign::Minus { "-" } else { "" };
        let amount = format!("{minus}{}", Amount(amount));
        let row = json!({ "account": account, "asset": asset, column: amount });
        writeln!(text, "{row}").expect("memory takes it");
        ControlFlow::<()>::Continue(())
    })?;
    Ok(if text.is_empty() { format!("account,asset,{column}\n").into() } else { text })
}
