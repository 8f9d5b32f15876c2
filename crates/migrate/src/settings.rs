//! The settings that the store has replaced.

use std::fs;
use std::io::ErrorKind::NotFound;

use anyhow::{Context, Result, ensure};
use rootbook_feed::DeltaCacheSettings;
use toml_edit::{DocumentMut, Item};

use crate::files::{self, Readers};
use crate::folder::{CONFIG, Folder};
use crate::gate::OLD_NOTES;

/// By their paths under `[settings]`.
const REMOVED: [&str; 7] = [
    "pins",
    "archive.keep_ms",
    "archive.leave_free_bytes",
    "archive.backfill_bytes_per_s",
    "feed.archive.keep_ms",
    "feed.archive.leave_free_bytes",
    "feed.archive.backfill_bytes_per_s",
];
/// They allowed for days of history, and now size a cache. One that is above its default goes.
const CHANGED: [&str; 2] = ["archive.keep_bytes", "feed.archive.keep_bytes"];
const PERIODS: [&str; 3] = ["archive.keep_ms", "feed.archive.keep_ms", "pins.keep_ms"];

pub fn require_none_removed(settings: &toml::Table) -> Result<()> {
    let is_set = |path: &&str| {
        let mut keys = path.split('.');
        let first = keys.next().and_then(|key| settings.get(key));
        first.and_then(|first| keys.try_fold(first, |table, key| table.get(key))).is_some()
    };
    let set = Vec::from_iter(REMOVED.into_iter().filter(is_set));
    ensure!(
        set.is_empty(),
        "remove `settings.{}`, by hand or with `rootbook upgrade`. The store keeps the history now, for as long as `rootbook retention` says",
        set.join("` and `settings.")
    );
    Ok(())
}

fn read(folder: &Folder) -> Result<DocumentMut> {
    files::parse(&folder.file(CONFIG), str::parse::<DocumentMut>)
}

/// A note has each whole path as one key.
fn number(table: &Item, path: &str) -> Option<u64> {
    let nested = || path.split('.').try_fold(table, |table, key| table.get(key));
    table.get(path).or_else(nested)?.as_integer()?.try_into().ok()
}

fn longest_in(settings: &Item) -> Option<u64> {
    PERIODS.into_iter().filter_map(|path| number(settings, path)).max()
}

/// The longest that a node was set to keep anything. Its notes outlast a `node.toml` that was cut or
/// replaced.
pub(super) fn keep_ms(folder: &Folder) -> Result<u64> {
    let mut longest = read(folder)?.get("settings").and_then(longest_in);
    for path in OLD_NOTES.map(|name| folder.data().join(name)) {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == NotFound => continue,
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let note = String::from_utf8_lossy(&bytes).parse::<DocumentMut>().ok();
        longest = longest.max(note.and_then(|note| longest_in(note.as_item())));
    }
    Ok(longest.unwrap_or(0))
}

/// Leaves every other line as it is, and says whether that changed the file. `is_old` is false once
/// the operator may have sized the cache.
pub(super) fn take_out(folder: &Folder, is_old: bool) -> Result<bool> {
    fn remove(item: &mut Item, path: &str) -> Option<Item> {
        let table = item.as_table_like_mut()?;
        match path.split_once('.') {
            Some((first, rest)) => remove(table.get_mut(first)?, rest),
            None => table.remove(path),
        }
    }
    let mut file = read(folder)?;
    let usual_bytes = DeltaCacheSettings::default().keep_bytes;
    let is_vast =
        |path: &&str| number(file.as_item(), &format!("settings.{path}")) > Some(usual_bytes);
    let vast = Vec::from_iter(CHANGED.into_iter().filter(|path| is_old && is_vast(path)));
    let paths = REMOVED.into_iter().chain(vast);
    let removed = paths.filter_map(|path| remove(file.as_item_mut(), &format!("settings.{path}")));
    if removed.count() == 0 {
        return Ok(false);
    }
    folder.write(CONFIG, file.to_string(), Readers::Anyone).map(|()| true)
}
