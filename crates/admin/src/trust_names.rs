//! The names of the files in `earlier-trust/`.

use rootbook_protocol::BatchNumber;

pub const EARLIER_TRUST: &str = "earlier-trust";
pub const PREFIX: &str = "up-to-";

pub fn is_earlier_trust(name: &str) -> bool {
    name.starts_with(PREFIX) && name.ends_with(".json")
}

/// Several changes at one batch give `up-to-batch-7.json`, `up-to-batch-7.2.json` and so on.
pub fn last_batch_in(name: &str) -> Option<BatchNumber> {
    let numbers = name.strip_prefix(PREFIX)?.strip_prefix("batch-")?.strip_suffix(".json")?;
    let (last, count) = numbers.split_once('.').unwrap_or((numbers, "1"));
    count.parse::<usize>().ok().and(last.parse().ok())
}

pub fn name_of(last: BatchNumber, count: usize) -> String {
    match count {
        1 => format!("{PREFIX}batch-{last}.json"),
        _ => format!("{PREFIX}batch-{last}.{count}.json"),
    }
}
