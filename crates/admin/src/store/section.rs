//! The `[store]` section, which is the same in the exchange's folder and in each ledger node's.

use std::path::{Path, PathBuf, absolute};

use anyhow::{Result, ensure};
use rootbook_ledger::{AnchorId, Generation};
use rootbook_objects::Location;
use rootbook_protocol::Digest;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::files;

const NAME: &str = "store";
pub(crate) const FIRST: Generation = Generation(1);

/// A relative folder starts at the section's [base](StoreSection::base).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Places {
    pub store: Location,
    /// Where the anchor is, if not in the store.
    pub anchor: Option<Location>,
}

impl Places {
    pub fn all(&self) -> impl Iterator<Item = &Location> {
        std::iter::once(&self.store).chain(&self.anchor)
    }

    pub fn anchor_place(&self) -> &Location {
        self.anchor.as_ref().unwrap_or(&self.store)
    }

    fn relative_folder(&self) -> Option<&Path> {
        self.all().find_map(|place| match place {
            Location::Folder(path) if path.is_relative() => Some(&**path),
            _ => None,
        })
    }

    /// Each later anchor has a prefix of its own, since no slot may ever be taken twice.
    pub fn of_anchor(&self, generation: Generation) -> Result<Location> {
        let own = format!("generation-{}", generation.0);
        Ok(match self.anchor_place() {
            first if generation == FIRST => first.clone(),
            Location::Folder(path) => Location::Folder(path.join(own)),
            url => format!("{url}/{own}").parse()?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreSection {
    url: Location,
    anchor: Option<Location>,
    /// Where a relative folder started when this was written.
    base: Option<PathBuf>,
    generation: Generation,
    nonce: Digest,
    /// Whether the ledger is older than its store's history, so that a disk may have more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    upgraded: bool,
}

impl StoreSection {
    pub fn new(places: Places, AnchorId { generation, nonce }: AnchorId) -> Self {
        Self {
            url: places.store,
            anchor: places.anchor,
            base: None,
            generation,
            nonce,
            upgraded: false,
        }
    }

    pub fn upgraded(self, upgraded: bool) -> Self {
        Self { upgraded, ..self }
    }

    pub fn is_upgraded(&self) -> bool {
        self.upgraded
    }

    pub fn based_at(self, base: &Path) -> Result<Self> {
        let base = absolute(base)?;
        let is_of_use = self.places().relative_folder().is_some() && base.to_str().is_some();
        Ok(Self { base: is_of_use.then_some(base), ..self })
    }

    /// Where a relative folder starts, for a member whose own folder is in `holder`.
    ///
    /// A cluster folder that is moved or copied takes its store along. A member's folder that is
    /// copied out on its own goes on using the store that it left.
    pub fn base(&self, holder: &Path) -> PathBuf {
        let has_store =
            |base: &Path| files::is_there(&base.join(self.places().relative_folder()?)).ok();
        match &self.base {
            Some(left) if (has_store(holder), has_store(left)) == (Some(false), Some(true)) => {
                left.clone()
            }
            _ => holder.to_owned(),
        }
    }

    /// False if the folder that `holder` would use has been moved, and so may be an old copy.
    pub(super) fn is_where_it_was_founded(&self, holder: &Path) -> bool {
        let first = self.base.as_ref().and_then(|base| base.canonicalize().ok());
        self.places().relative_folder().is_none()
            || first
                .is_some_and(|first| self.base(holder).canonicalize().is_ok_and(|it| it == first))
    }

    pub fn places(&self) -> Places {
        Places { store: self.url.clone(), anchor: self.anchor.clone() }
    }

    pub fn anchor_id(&self) -> AnchorId {
        AnchorId { generation: self.generation, nonce: self.nonce }
    }

    /// `text` with this section in place of any other, and every other line as the operator left it.
    ///
    /// A new section goes ahead of the others. At the end it would make a whole line of one that
    /// was cut short.
    pub(crate) fn set_in(&self, text: &str) -> Result<String> {
        let mut expected: Table = text.parse()?;
        expected.insert(NAME.to_owned(), Value::try_from(self)?);

        let header = format!("[{NAME}]");
        let fields = toml::to_string(self)?;
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        let next_header = |from: usize| {
            (from..lines.len()).find(|&at| begins(lines[at], "[")).unwrap_or(lines.len())
        };
        let edited = match lines.iter().position(|line| begins(line, &header)) {
            Some(at) => {
                let end = next_header(at + 1);
                let is_remark = |line: &&str| line.trim().is_empty() || begins(line, "#");
                let remarks = lines[at + 1..end].iter().copied().filter(is_remark).collect();
                [ended(&lines[..=at]), fields.clone(), remarks, lines[end..].concat()].concat()
            }
            None => {
                // Comments just above a header belong to it.
                let before = &lines[..next_header(0)];
                let at = before.iter().rposition(|it| !begins(it, "#")).map_or(0, |at| at + 1);
                format!("{}{header}\n{fields}\n{}", ended(&lines[..at]), lines[at..].concat())
            }
        };
        ensure!(
            edited.parse() == Ok(expected),
            "its layout is too unusual to edit. Give it this section yourself:\n{header}\n{fields}"
        );
        Ok(edited)
    }
}

/// By name, since a node's folder may be a link to a volume of its own.
pub fn holder_of(folder: &Path) -> Result<PathBuf> {
    let folder = std::path::absolute(folder)?;
    Ok(folder.file_name().and(folder.parent()).map_or_else(|| folder.join(".."), Path::to_owned))
}

fn begins(line: &str, start: &str) -> bool {
    line.trim_start().starts_with(start)
}

fn ended(lines: &[&str]) -> String {
    let text = lines.concat();
    if text.is_empty() || text.ends_with('\n') { text } else { text + "\n" }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn section(url: &str, generation: u32) -> StoreSection {
        let id = AnchorId { generation: Generation(generation), nonce: Digest([1; 32]) };
        StoreSection::new(Places { store: url.parse().unwrap(), anchor: None }, id)
    }

    #[test]
    fn the_operators_own_lines_stay_as_they_are_and_a_cut_one_stays_cut() {
        let top = "# Ours.\r\nname = 'ledger-1'  # the first\r\n\r\n";
        let rest = "# Seven years.\n[settings.archive]\nkeep_ms = 22";
        let first = section("store", 1).set_in(&format!("{top}{rest}")).unwrap();
        assert!(first.starts_with(&format!("{top}[store]\nurl = \"store\"\n")), "{first}");
        assert!(first.ends_with(rest), "{first}");

        let second = section("s3://books", 2).set_in(&first).unwrap();
        let expected = first.replace("\"store\"", "\"s3://books\"").replace("n = 1", "n = 2");
        assert_eq!(second, expected);
    }

    #[test]
    fn a_file_that_an_edit_would_change_in_meaning_is_refused() {
        for text in ["host = '''\n[a]\n'''\n", "store.url = 'store'\n"] {
            let refusal = section("store", 1).set_in(text).unwrap_err().to_string();
            assert!(refusal.contains("[store]\nurl"), "{refusal}");
        }
    }
}
