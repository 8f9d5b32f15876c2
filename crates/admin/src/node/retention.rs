//! Keeps a `node.toml` that was cut short from deleting history.
//!
//! TOML has no closing mark, and operators add their settings at the end. So a cut file still
//! parses, with a setting gone or short of digits. Most settings then cost only time. Those that
//! say what is kept are noted in `data/`, and only a whole line makes them keep less.

use std::fs;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::Path;

use anyhow::{Context, Result, bail};
use rootbook_feed::ArchiveSettings;
use rootbook_io::Damage;
use toml::{Table, Value};

use crate::files::{self, Readers};
use crate::folder::{self, Folder};

/// The same note twice, so that damage to one neither stops the node nor deletes history.
const NOTES: [&str; 2] = ["retention.toml", "retention.copy"];

/// Each setting's path under `[settings]`, and its default.
fn guarded() -> [(&'static str, Guarded); 5] {
    let archive = ArchiveSettings::default();
    let limit = |default: u64| Guarded::Limit(default as i64);
    [
        ("archive.keep_ms", limit(archive.keep_ms)),
        ("archive.keep_bytes", limit(archive.keep_bytes)),
        ("feed.archive.keep_ms", limit(archive.keep_ms)),
        ("feed.archive.keep_bytes", limit(archive.keep_bytes)),
        ("history_days", limit(0)),
    ]
}

#[derive(Clone, Copy)]
enum Guarded {
    /// A larger one keeps more.
    Limit(i64),
    /// A shorter one keeps more, but 0 keeps nothing.
    Period(i64),
}

impl Guarded {
    /// Rises with how much history `value` keeps.
    fn keeps(self, value: i64) -> i64 {
        match self {
            Self::Limit(_) => value,
            Self::Period(_) if value > 0 => -value,
            Self::Period(_) => i64::MIN,
        }
    }

    fn keeps_more_than_default(self, value: i64) -> bool {
        let (Self::Limit(default) | Self::Period(default)) = self;
        self.keeps(value) > self.keeps(default)
    }
}

/// The guarded settings that a node runs with.
pub(crate) struct Retention {
    /// By path. Those that were never set are left out, and follow the release's defaults.
    in_force: Table,
    is_noted: bool,
    /// Those that are not what `node.toml` alone would give.
    upheld: Vec<&'static str>,
}

impl Retention {
    /// Puts back in `settings`, which were read from `text`, what a cut could have taken.
    pub fn uphold(folder: &Folder, text: &str, settings: &mut Table) -> Result<Self> {
        let notes = NOTES.map(|name| read_note(&folder.data().join(name)));
        let readable = Vec::from_iter(notes.iter().flatten().flatten());
        // A number that one more digit would change stands at the very end.
        let longer = format!("{text}0").parse::<Table>().ok();
        let (mut in_force, mut upheld) = (Table::new(), Vec::new());
        for (path, guarded) in guarded() {
            let stated = get(settings, path).cloned();
            // Damage may still parse, as an emptied file does.
            let noted = readable.iter().filter_map(|note| note.get(path)?.as_integer());
            let earlier = noted.max_by_key(|&value| guarded.keeps(value));
            let is_unfinished = |stated: &Value| {
                let longer = longer.as_ref().and_then(|all| get(all, &format!("settings.{path}")));
                longer.is_some_and(|longer| longer != stated)
            };
            let value = match (&stated, guarded) {
                (None, _) => {
                    earlier.filter(|it| guarded.keeps_more_than_default(*it)).map(Value::from)
                }
                (Some(stated @ Value::Integer(number)), Guarded::Limit(default))
                    if is_unfinished(stated) =>
                {
                    Some(earlier.unwrap_or(default).max(*number).into())
                }
                _ => stated.clone(),
            };
            let Some(value) = value else { continue };
            if stated.as_ref() != Some(&value) {
                set(settings, path, value.clone());
                upheld.push(path);
            }
            in_force.insert(path.to_owned(), value);
        }
        if readable.is_empty()
            && let [Err(error), _] | [_, Err(error)] = &notes
            && !(upheld.is_empty() && is_as_long_as_the_notes(folder, &in_force))
        {
            // The defaults would delete what it said to keep.
            bail!(
                "{error:#}. Check the retention in {}, and remove data/retention.*",
                folder::CONFIG
            );
        }
        let is_noted =
            notes.into_iter().all(|note| note.is_ok_and(|it| it.unwrap_or_default() == in_force));
        Ok(Self { is_noted, in_force, upheld })
    }

    /// For a node that has claimed its `data/`. A full disk must not stop one that could empty it.
    pub fn note(&self, folder: &Folder) {
        for path in &self.upheld {
            tracing::error!(
                "`settings.{path}` stays {}, since {} may have been cut short. To change it, give \
                 it a line of its own, with a line break at the end",
                self.in_force[*path],
                folder::CONFIG
            );
        }
        for name in NOTES.into_iter().rev().filter(|_| !self.is_noted) {
            let (path, note) = (folder.data().join(name), self.in_force.to_string());
            if let Err(error) = files::replace(&path, note, Readers::Anyone) {
                tracing::warn!("{error:#}");
            }
        }
    }
}

/// Flipped bits and bad sectors leave a note its length. A `node.toml` that has lost a line or a digit
/// since gives a shorter one.
fn is_as_long_as_the_notes(folder: &Folder, in_force: &Table) -> bool {
    let length = in_force.to_string().len() as u64;
    NOTES.into_iter().all(|name| {
        fs::metadata(folder.data().join(name)).is_ok_and(|it| it.is_file() && it.len() == length)
    })
}

/// The notes that cannot be read or parsed.
pub(crate) fn damaged_notes(folder: &Folder) -> impl Iterator<Item = Damage> {
    NOTES.into_iter().filter_map(|name| {
        let problem = read_note(&folder.data().join(name)).err()?.root_cause().to_string();
        Some(Damage { file: name.into(), offset: 0, problem })
    })
}

fn read_note(path: &Path) -> Result<Option<Table>> {
    let text = match fs::read_to_string(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    text.parse().ok().map(Some).with_context(|| format!("{} is damaged", path.display()))
}

fn get<'a>(table: &'a Table, path: &str) -> Option<&'a Value> {
    match path.split_once('.') {
        Some((first, rest)) => get(table.get(first)?.as_table()?, rest),
        None => table.get(path),
    }
}

/// A section that is no table is left for the role to refuse.
fn set(table: &mut Table, path: &str, value: Value) {
    let Some((first, rest)) = path.split_once('.') else {
        return drop(table.insert(path.to_owned(), value));
    };
    if let Value::Table(section) = table.entry(first).or_insert_with(|| Table::new().into()) {
        set(section, rest, value);
    }
}
