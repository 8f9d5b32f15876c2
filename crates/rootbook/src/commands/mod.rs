//! One module for each family of subcommands, and the arguments that they share.

pub mod auditor;
pub mod backup;
pub mod books;
pub mod can_stop;
pub mod certificates;
pub mod check;
pub mod explain;
mod heads;
pub mod issue;
pub mod monitor;
pub mod past;
pub mod prove;
pub mod prover;
pub mod reconcile;
pub mod run;
pub mod signing_key;
pub mod spool;
pub mod status;
pub mod submit;

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use rootbook_books::{DecimalMark, Input};
use rootbook_cluster::Cluster;
use rootbook_protocol::{Encoded, SignedHeader};

#[derive(Args)]
struct ClusterFlag {
    /// The cluster folder
    #[arg(short = 'c', long = "cluster", value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    path: PathBuf,
}

impl ClusterFlag {
    fn open(&self) -> Result<Cluster> {
        Cluster::open(&self.path)
    }
}

#[derive(Args)]
struct NotationFlag {
    /// Settles amounts such as 1,234 [default: what the file's other amounts use]
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<Mark>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Mark {
    Point,
    Comma,
}

impl NotationFlag {
    fn mark(&self) -> Option<DecimalMark> {
        self.decimal_mark.map(|mark| match mark {
            Mark::Point => DecimalMark::Point,
            Mark::Comma => DecimalMark::Comma,
        })
    }

    fn open(&self, path: &Path) -> Result<Input> {
        Ok(Input::open(path).with_context(|| name_of(path))?.with_decimal_mark(self.mark()))
    }
}

fn name_of(path: &Path) -> String {
    if path == Path::new("-") { "standard input".to_owned() } else { path.display().to_string() }
}

/// The whole of a file, or of standard input for `-`.
fn read_whole(path: &Path, most_mib: u64) -> Result<Vec<u8>> {
    let read = || {
        let source: Box<dyn Read> = match path == Path::new("-") {
            true => Box::new(std::io::stdin()),
            false => Box::new(std::fs::File::open(path)?),
        };
        let mut bytes = Vec::new();
        source.take((most_mib << 20) + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= most_mib << 20, "it is larger than {most_mib} MiB");
        Ok(bytes)
    };
    read().with_context(|| format!("cannot read {}", name_of(path)))
}

/// The signed headers in a file, oldest first: joined as the feed gives them, or as hex anywhere in
/// a text, such as a receipt or what `auditor heads` prints.
fn read_headers(path: &Path) -> Result<Vec<SignedHeader>> {
    let bytes = read_whole(path, 64)?;
    let mut headers = SignedHeader::decode_joined(&bytes).unwrap_or_else(|_| {
        let words = bytes.split(|byte| !byte.is_ascii_hexdigit());
        words.filter_map(|word| str::from_utf8(word).ok()?.parse().ok()).collect()
    });
    headers.sort_by_key(|signed| signed.header.batch);
    headers.dedup();
    Ok(headers)
}
