//! Totals as they are printed.

use rootbook_protocol::{Header, Owed};
use serde_json::{Value, json};

use super::describe;
use crate::output::time;

pub fn fields(header: &Header, totals: &[Owed]) -> Value {
    let Header { batch, id, time_ms, post_root, .. } = header;
    json!({ "batch": batch, "id": id, "time_ms": time_ms, "root": post_root, "totals": totals })
}

pub fn in_words(heading: &str, header: &Header, totals: &[Owed]) -> String {
    let width = totals.iter().map(|owed| owed.asset.as_bytes().len()).max().unwrap_or(0);
    let row = |Owed { asset, total }: &Owed| format!("    {:width$}  {total}\n", asset.to_string());
    let rows: String = totals.iter().map(row).collect();
    let rows = if rows.is_empty() { "    nothing\n" } else { &rows };
    format!("{heading}\n{rows}{}", describe(header))
}

pub fn line_of(Header { batch, id, time_ms, .. }: &Header, totals: &[Owed]) -> String {
    let owed =
        Vec::from_iter(totals.iter().map(|Owed { asset, total }| format!("{asset} {total}")));
    let owed = if owed.is_empty() { "nothing".into() } else { owed.join(", ") };
    format!("batch {batch} (id {id}), closed {}: {owed}", time(*time_ms))
}
