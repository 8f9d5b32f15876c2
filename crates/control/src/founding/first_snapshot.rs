//! Begins a store's history with the books at genesis.

use std::io;

use anyhow::Result;
use rootbook_books::{Error, Passes, Runs, finest_slicing};
use rootbook_protocol::{AssetList, BatchNumber, Published, Secret, Slicing};
use rootbook_store::{History, Life, Policy, Prefix, Run, Snapshot, WrittenPart};
use tokio::runtime::Runtime;

/// Each holds a part of the snapshot, which takes up to 250 MB while it is hashed and written.
const CORES_PER_WRITER: usize = 4;

pub(crate) struct FirstSnapshot<'a> {
    pub published: Published,
    pub assets: AssetList,
    pub passes: Passes<'a>,
}

impl FirstSnapshot<'_> {
    /// Blocks, so it must not be called from a runtime's thread.
    pub fn write(self, history: &History, secret: &Secret) -> Result<()> {
        let Self { published, assets, passes } = self;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let header = *published.header();
        let store = history.unfounded(header.slicing);
        let blinder = |slice| secret.blinder(&header.ledger, BatchNumber::GENESIS, slice);
        let blinders = Vec::from_iter(header.slicing.all().slices().map(blinder));
        runtime.block_on(store.put_assets(&header, &assets))?;
        runtime.block_on(store.put_headers(&[published.signed]))?;
        let snapshot =
            runtime.block_on(store.begin_snapshot(Life::Lasting, published, &blinders))?;

        let writers = rayon::current_num_threads().div_ceil(CORES_PER_WRITER);
        let writers = rayon::ThreadPoolBuilder::new().num_threads(writers).build()?;
        let parts = writers.install(|| write_parts(&runtime, &snapshot, &passes))?;
        runtime.block_on(snapshot.finish(parts))?;
        let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
        runtime.block_on(history.found(header.slicing, policy))?;
        Ok(())
    }
}

fn write_parts(
    runtime: &Runtime,
    snapshot: &Snapshot,
    passes: &Passes,
) -> Result<Vec<WrittenPart>> {
    let part_depth = snapshot.parts().next().expect("a snapshot has a part").depth();
    let shares = Slicing::new(part_depth.min(finest_slicing().bits()) as u8)?;
    let mut parts = Vec::new();
    passes.each(shares, |range, sorted| {
        let written = sorted.slices(shares, |share, runs| {
            let prefixes = Prefix::new(shares.bits(), share as u64).at(part_depth);
            write_share(runtime, snapshot, prefixes.filter(|_| range.contains(share)), runs)
        })?;
        parts.extend(written.into_iter().flatten());
        anyhow::Ok(())
    })?;
    Ok(parts)
}

/// `runs` has the entries of exactly those parts.
fn write_share(
    runtime: &Runtime,
    snapshot: &Snapshot,
    prefixes: impl Iterator<Item = Prefix>,
    mut runs: Runs,
) -> Result<Vec<WrittenPart>, Error> {
    let mut parts = Vec::new();
    let mut run = rootbook_books::Run::new();
    for prefix in prefixes {
        let mut records = Vec::new();
        loop {
            let inside = run.partition_point(|(path, _)| prefix.contains(path));
            records.extend(run.drain(..inside).map(|(_, record)| record));
            match run.is_empty().then(|| runs.next()).flatten() {
                Some(next) => run = next?,
                None => break,
            }
        }
        let part = runtime.block_on(snapshot.put_part(prefix, &records));
        parts.push(part.map_err(|failure| Error::Write(io::Error::other(failure)))?);
    }
    Ok(parts)
}
