//! `rebuild`: every entry of a past batch, checked against its header.

use std::io::{self, BufReader, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::TryStreamExt;
use rootbook_history::{Entry, Rebuild as Rebuilding, Sink};
use rootbook_protocol::AssetList;
use serde_json::json;
use tempfile::{SpooledTempFile, spooled_tempfile};

use super::{AskerFlags, BatchFlags, describe, every_slice, progress};
use crate::listing::{OutFile, text_mark};
use crate::output::{Output, counted, note};

/// A larger slice waits in a nameless file in the temporary folder.
const ROWS_IN_MEMORY_BYTES: usize = 64 << 20;
const COPY_BYTES: usize = 1 << 20;

#[derive(Args)]
pub struct Rebuild {
    #[command(flatten)]
    asker: AskerFlags,
    #[command(flatten)]
    batch: BatchFlags,
    /// Write the entries here as CSV, with tags in place of accounts; - for standard output
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Rebuild {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let is_piped = self.out.as_deref() == Some(Path::new("-"));
        ensure!(!(is_piped && output.json), "--out - and --json both want standard output");
        let asker = self.asker.open().await?;
        let header = self.batch.find(&asker.past).await?;
        let rebuild = asker.rebuild(&header).await?;
        match &self.out {
            None => each_slice(&rebuild, |_| (), |()| Ok(())).await?,
            Some(_) if is_piped => write_rows(&rebuild, &mut io::stdout()).await?,
            Some(path) => {
                let out = OutFile::start(path)?;
                write_rows(&rebuild, &mut out.writer()?).await?;
                out.finish()?;
            }
        }
        let entries = rebuild.published().top_tree().entries();
        let text = format!(
            "Rebuilt {}, which give the root that the ledger signed.\n{}",
            counted(entries, "entry", "entries"),
            describe(&header)
        );
        if is_piped {
            note(text);
            return Ok(ExitCode::SUCCESS);
        }
        let fields = json!({
            "batch": header.batch,
            "id": header.id,
            "time_ms": header.time_ms,
            "root": header.post_root,
            "entries": entries,
        });
        output.print(fields, text)
    }
}

/// Hands over each slice's sink in turn, once the slice has been checked.
pub(super) async fn each_slice<S: Sink>(
    rebuild: &Rebuilding,
    start: impl Fn(usize) -> S + Clone + Send + Sync + 'static,
    mut take: impl FnMut(S) -> Result<()>,
) -> Result<()> {
    let slices = every_slice(rebuild);
    let (bar, mut rebuilt) = (progress(slices.len()), rebuild.slices(slices, start));
    while let Some((_, sink)) = rebuilt.try_next().await? {
        take(sink)?;
        bar.inc(1);
    }
    Ok(())
}

async fn write_rows(rebuild: &Rebuilding, out: &mut impl Write) -> Result<()> {
    const CANNOT_WRITE: &str = "cannot write the entries";
    out.write_all(b"tag,asset,balance\n").context(CANNOT_WRITE)?;
    let assets = rebuild.assets().clone();
    let start =
        move |_| Rows { assets: assets.clone(), text: spooled_tempfile(ROWS_IN_MEMORY_BYTES) };
    let write = |Rows { mut text, .. }| {
        text.rewind()?;
        let mut text = BufReader::with_capacity(COPY_BYTES, text);
        io::copy(&mut text, out).map(drop).context(CANNOT_WRITE)
    };
    each_slice(rebuild, start, write).await
}

/// No row is written out before its slice has been checked.
struct Rows {
    assets: Arc<AssetList>,
    text: SpooledTempFile,
}

impl Sink for Rows {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        let mut text = Vec::new();
        for (_, record) in entries {
            let asset = self.assets.get(record.asset).expect("a sink is given only known assets");
            let mut tag = [0; 64];
            hex::encode_to_slice(record.tag.0, &mut tag).expect("there are two digits for a byte");
            text.extend(tag);
            writeln!(text, ",{}{asset},{}", text_mark(asset.as_str()), record.amount)?;
        }
        self.text.write_all(&text).map_err(|error| {
            io::Error::other(format!("cannot write in the temporary folder, TMPDIR: {error}"))
        })
    }
}
