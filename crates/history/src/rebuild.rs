//! The entries of a past batch, slice by slice, each checked against the batch's header.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::thread::available_parallelism;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use rootbook_protocol::{AssetList, Header, OpenRecord, Path, Published};
use rootbook_store::PastBatch;

use crate::error::PastError;
use crate::past::{Past, Source};

/// This bounds the memory. A piece has up to half a million entries, however large its slice is.
const PIECES_AT_ONCE: usize = 8;
const STRETCH_ENTRIES: usize = 4096;

pub type Entry = (Path, OpenRecord);

/// Where one slice's entries go. They are known to be right only once the sink is handed back.
pub trait Sink: Send + 'static {
    /// Takes the next entries, in path order and of known assets. It may write to a local file.
    fn push(&mut self, entries: &[Entry]) -> io::Result<()>;
}

impl Sink for Vec<Entry> {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        self.extend_from_slice(entries);
        Ok(())
    }
}

/// Keeps nothing, for a rebuild that is only a check.
impl Sink for () {
    fn push(&mut self, _: &[Entry]) -> io::Result<()> {
        Ok(())
    }
}

/// One past batch, ready to have its slices rebuilt. Cheap to clone.
#[derive(Clone)]
pub struct Rebuild {
    past: Past,
    batch: PastBatch,
}

impl Past {
    /// The store is asked only if no feed server gives it, since they have recent ones at hand.
    pub async fn published(&self, header: &Header) -> Result<Arc<Published>, PastError> {
        if let Source::Nodes { feed, .. } = &self.source
            && let Ok(published) = feed.published(header.batch).await
            && published.header() == header
            && published.is_coherent()
        {
            return Ok(published);
        }
        self.stored(header).await
    }

    /// The same, from the store alone.
    pub async fn stored(&self, header: &Header) -> Result<Arc<Published>, PastError> {
        Ok(Arc::new(self.rebuild(header).await?.published().clone()))
    }

    pub async fn rebuild(&self, header: &Header) -> Result<Rebuild, PastError> {
        let batch = self.open(header).await?;
        if !batch.front().published.is_coherent() {
            return Err(PastError::Contradicted);
        }
        Ok(Rebuild { past: self.clone(), batch })
    }
}

impl Rebuild {
    pub fn published(&self) -> &Published {
        &self.batch.front().published
    }

    pub fn assets(&self) -> &Arc<AssetList> {
        self.batch.assets()
    }

    /// Each of `slices` in turn, in a sink of its own.
    pub fn slices<S: Sink>(
        &self,
        slices: Vec<usize>,
        start: impl Fn(usize) -> S + Send + 'static,
    ) -> BoxStream<'static, Result<(usize, S), PastError>> {
        let pieces = (2 * available_parallelism().map_or(1, NonZero::get)).min(PIECES_AT_ONCE);
        let at_once = slices.len().clamp(1, pieces);
        let rebuild = self.clone();
        // On a task, since a server would cut off a download that waits for the caller.
        let begin = move |slice| {
            let work = rebuild.clone().fill(slice, start(slice), pieces / at_once);
            let (task, handle) = work.remote_handle();
            tokio::spawn(task);
            handle
        };
        stream::iter(slices).map(begin).buffered(at_once).boxed()
    }

    async fn fill<S: Sink>(
        self,
        slice: usize,
        mut sink: S,
        pieces_at_once: usize,
    ) -> Result<(usize, S), PastError> {
        let mut pieces = self.batch.slice(slice, pieces_at_once);
        loop {
            let piece = match pieces.try_next().await {
                Ok(Some(piece)) => piece,
                Ok(None) => return Ok((slice, sink)),
                Err(cause) => return Err(self.past.explain(self.published().batch(), cause).await),
            };
            let mut entries = piece.leaves.iter().map(|leaf| leaf.path).zip(piece.records);
            while entries.len() > 0 {
                sink.push(&Vec::from_iter(entries.by_ref().take(STRETCH_ENTRIES)))?;
            }
        }
    }
}
