//! The files in which a feed server keeps evidence. Evidence has no checksum, so each file's name
//! holds the start of its digest.

use std::io;

use rootbook_io::{Damage, Disk};
use rootbook_protocol::Digest;

pub(crate) const FOLDER: &str = "evidence";
pub(crate) const SUFFIX: &str = ".evidence";
const DIGITS: usize = 16;

pub(crate) fn name(member: &str, encoded: &[u8]) -> String {
    format!("{member}.{:.DIGITS$}{SUFFIX}", Digest::of(encoded))
}

pub(crate) fn member_of(name: &str) -> &str {
    name.split_once('.').map_or(name, |(member, _)| member)
}

/// Whether a name that a peer gave is safe in a path and as a file's name.
pub(crate) fn is_plain(name: &str) -> bool {
    name.len() <= 255
        && name.ends_with(SUFFIX)
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
}

/// A name without a digest, which only an operator gives, says nothing against its file.
pub(crate) fn is_damaged(file: &str, encoded: &[u8]) -> bool {
    let parts = file.strip_suffix(SUFFIX).and_then(|stem| stem.rsplit_once('.'));
    parts.is_some_and(|(member, digest)| {
        let is_digest = digest.len() == DIGITS && digest.bytes().all(|it| it.is_ascii_hexdigit());
        is_digest && name(member, encoded) != file
    })
}

pub(crate) fn list(folder: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(folder.list()?.into_iter().filter(|name| name.ends_with(SUFFIX)).collect())
}

/// For a stopped feed server's data folder. On a follower, `evidence` is one file instead.
pub fn check_evidence(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let folder = data.folder(FOLDER)?;
    let damage = |name: String| {
        let problem = match folder.read(&name) {
            Ok(Some(encoded)) if is_damaged(&name, &encoded) => {
                "it does not have the digest in its name".into()
            }
            Ok(_) => return None,
            Err(error) => error.to_string(),
        };
        Some(Damage::new(FOLDER, &name, 0, problem))
    };
    Ok(list(&*folder)?.into_iter().filter_map(damage).collect())
}
