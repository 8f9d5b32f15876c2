//! How a trust file records an earlier one's demands, in groups that older verifiers pass over.

use std::fmt;

use crate::{BatchNumber, Requirement};

/// A group such as `counted-0-to-57-toward-2,1-open,1-of-regulators`: for those batches, an earlier
/// trust file counted this key, and had those requirements. It changes no verdict of the file that
/// has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierTerm {
    pub first: BatchNumber,
    pub last: BatchNumber,
    pub require: Vec<Requirement>,
}

impl EarlierTerm {
    /// The end of terms that two people have agreed to replace, until the next record says at which
    /// batch they did.
    pub const OPEN: BatchNumber = BatchNumber::MAX;

    pub(crate) fn in_group(group: &str) -> Option<Self> {
        let (first, rest) = group.strip_prefix("counted-")?.split_once("-to-")?;
        let (last, require) = rest.split_once("-toward-")?;
        Some(Self {
            first: first.parse().ok()?,
            last: last.parse().ok()?,
            require: require.split_terminator(',').map(parse).collect::<Option<_>>()?,
        })
    }
}

impl fmt::Display for EarlierTerm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let require = Vec::from_iter(self.require.iter().map(format)).join(",");
        write!(formatter, "counted-{}-to-{}-toward-{require}", self.first, self.last)
    }
}

fn format(Requirement { at_least, open, group }: &Requirement) -> String {
    let open = if *open { "-open" } else { "" };
    let escaped = group.as_ref().map(|name| name.replace('%', "%25").replace(',', "%2C"));
    let group = escaped.map_or(String::new(), |name| format!("-of-{name}"));
    format!("{at_least}{open}{group}")
}

fn parse(text: &str) -> Option<Requirement> {
    let (kind, group) = match text.split_once("-of-") {
        Some((kind, name)) => (kind, Some(name.replace("%2C", ",").replace("%25", "%"))),
        None => (text, None),
    };
    let of_open = kind.strip_suffix("-open");
    let at_least = of_open.unwrap_or(kind).parse().ok()?;
    Some(Requirement { at_least, open: of_open.is_some(), group })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_requirements_are_read_back() {
        let mut require = Vec::new();
        for group in [None, Some(""), Some("a,1-open-of-b"), Some("%2C-toward-%")] {
            for open in [false, true] {
                let (first, last) = (BatchNumber(3), BatchNumber(57));
                let term = EarlierTerm { first, last, require: require.clone() };
                assert_eq!(EarlierTerm::in_group(&term.to_string()), Some(term));
                require.push(Requirement { at_least: 2, open, group: group.map(Into::into) });
            }
        }
    }
}
