//! How the table's numbers and rows are written.

use std::fmt::{self, Write};

use rootbook_io::trace::Micros;

use super::sample::reached_by;

/// Milliseconds, with a decimal only where it matters.
pub fn ms(micros: f64) -> String {
    let decimals = if micros < 1000.0 { 2 } else { usize::from(micros < 100_000.0) };
    format!("{:.decimals$}", micros / 1e3)
}

/// As p50/p99.
pub fn spread(values: &[Micros]) -> String {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    match reached_by(&sorted, 50).zip(reached_by(&sorted, 99)) {
        Some((median, tail)) => format!("{}/{}", ms(median as f64), ms(tail as f64)),
        None => "-".into(),
    }
}

pub fn heading(out: &mut String, title: &str, about: &str, columns: &[&str]) -> fmt::Result {
    writeln!(out, "\n## {title}\n\n{about}\n")?;
    writeln!(out, "| {} |\n|{}", columns.join(" | "), "---|".repeat(columns.len()))
}

pub fn row(out: &mut String, cells: &[String]) -> fmt::Result {
    writeln!(out, "| {} |", cells.join(" | "))
}
