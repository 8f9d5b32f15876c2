//! `ID.csv` or `ID.after-PREVIOUS.csv`, and the same with `.jsonl`.

use std::fmt;

pub(super) const CHECKSUM_SUFFIX: &str = ".sha256";

/// Only says what to call a file. Its contents decide how it is read.
#[derive(Clone, Copy, Debug)]
pub enum Format {
    Csv,
    JsonLines,
}

/// A batch's file name. Names sort by id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub id: u64,
    /// The id that it must come straight after.
    pub after: u64,
    text: String,
}

impl Name {
    /// `None` unless `after` is below `id`.
    pub fn new(id: u64, after: u64, format: Format) -> Option<Self> {
        let extension = match format {
            Format::Csv => "csv",
            Format::JsonLines => "jsonl",
        };
        Self::parse(&match after.checked_add(1)? == id {
            true => format!("{id}.{extension}"),
            false => format!("{id}.after-{after}.{extension}"),
        })
    }

    pub(super) fn parse(text: &str) -> Option<Self> {
        let number = |digits: &str| {
            digits.bytes().all(|byte| byte.is_ascii_digit()).then(|| digits.parse::<u64>().ok())?
        };
        let lower_case = text.to_ascii_lowercase();
        let stem = lower_case.strip_suffix(".csv").or(lower_case.strip_suffix(".jsonl"))?;
        let (id, after) = match stem.split_once(".after-") {
            Some((id, after)) => (number(id)?, number(after)?),
            None => (number(stem)?, number(stem)?.checked_sub(1)?),
        };
        (after < id).then(|| Self { id, after, text: text.to_owned() })
    }

    /// Otherwise it is only taken to follow the id one lower.
    pub(super) fn names_predecessor(&self) -> bool {
        self.text.contains('-')
    }

    /// The batch's file, then its checksum's.
    pub(super) fn files(&self) -> [String; 2] {
        [self.text.clone(), format!("{self}{CHECKSUM_SUFFIX}")]
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_says_what_it_follows() {
        let ids = |text| Name::parse(text).map(|name| (name.id, name.after));
        assert_eq!(ids("42.csv"), Some((42, 41)));
        assert_eq!(ids("000057.after-000042.JSONL"), Some((57, 42)));
        for text in ["0.csv", "+4.csv", "4.after-4.csv", "4.after-.csv", "4.csv.tmp", "b4.csv"] {
            assert_eq!(ids(text), None, "{text}");
        }
        let text = |id, after| Name::new(id, after, Format::Csv).map(|name| name.text);
        assert_eq!(text(42, 41).unwrap(), "42.csv");
        assert_eq!(text(57, 42).unwrap(), "57.after-42.csv");
        assert_eq!((text(42, 42), text(0, u64::MAX)), (None, None));
    }
}
