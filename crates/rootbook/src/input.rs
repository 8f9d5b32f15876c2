//! Reading the files that a command is given. `-` is standard input.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rootbook_books::{Ending, Source};
use rootbook_protocol::{Encoded, SignedHeader};

/// Room for a statement of totals with two days of headers.
pub const MOST_TEXT_MIB: u64 = 256;
pub const MOST_HEADERS_MIB: u64 = 64;

pub fn name_of(path: &Path) -> String {
    if path == Path::new("-") { "standard input".to_owned() } else { path.display().to_string() }
}

/// A file, or standard input for `-`.
pub fn open(path: &Path) -> io::Result<Box<dyn Read>> {
    Ok(if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) })
}

pub fn read_whole(path: &Path, most_mib: u64) -> Result<Vec<u8>> {
    read_all(open(path), path, most_mib)
}

/// The same for rows, which unlike signed bytes may be cut short and still make sense.
pub fn read_whole_rows(path: &Path, most_mib: u64) -> Result<(Vec<u8>, Ending)> {
    let source = Source::open(path);
    let ending = source.as_ref().map_or(Ending::Unknown, Source::ending);
    Ok((read_all(source, path, most_mib)?, ending))
}

fn read_all(opened: io::Result<impl Read>, path: &Path, most_mib: u64) -> Result<Vec<u8>> {
    let read = || {
        let mut bytes = Vec::new();
        opened?.take((most_mib << 20) + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= most_mib << 20, "it is larger than {most_mib} MiB");
        Ok(bytes)
    };
    read().with_context(|| format!("cannot read {}", name_of(path)))
}

pub fn read_text(path: &Path) -> Result<String> {
    text_of(open(path), path)
}

pub fn text_of(opened: io::Result<impl Read>, path: &Path) -> Result<String> {
    let text = String::from_utf8(read_all(opened, path, MOST_TEXT_MIB)?);
    let text = text.with_context(|| format!("{} is not UTF-8 text", name_of(path)))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// The signed headers in a file, oldest first: joined as the feed gives them, or as hex anywhere in
/// a text, such as a receipt or what `auditor heads` prints.
pub fn read_headers(path: &Path) -> Result<Vec<SignedHeader>> {
    Ok(headers_in(&read_whole(path, MOST_HEADERS_MIB)?))
}

pub fn headers_in(bytes: &[u8]) -> Vec<SignedHeader> {
    let mut headers = SignedHeader::decode_joined(bytes).unwrap_or_else(|_| {
        let words = bytes.split(|byte| !byte.is_ascii_hexdigit());
        words.filter_map(|word| str::from_utf8(word).ok()?.parse().ok()).collect()
    });
    headers.sort_by_key(|signed| signed.header.batch);
    headers.dedup();
    headers
}

/// Like [`read_headers`], for a file that is of no use without one.
pub fn read_some_headers(path: &Path) -> Result<Vec<SignedHeader>> {
    let headers = read_headers(path)?;
    ensure!(!headers.is_empty(), "{} holds no signed header", name_of(path));
    Ok(headers)
}

/// Names the file if the fault lies in it.
pub fn in_file(error: anyhow::Error, path: &Path) -> anyhow::Error {
    use rootbook_books::Error::{Line, Read};
    let is_its_fault = matches!(error.downcast_ref(), Some(Line { .. } | Read(_)));
    if is_its_fault { error.context(name_of(path)) } else { error }
}
