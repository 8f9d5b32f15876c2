//! The rows of a whole batch.

use std::sync::Arc;

use crate::{ChunkBuilder, ChunkTable, Flows, Kind, Malformed, PlainChunk, Row, RowsChunk};

pub struct RowsBuilder {
    kind: Kind,
    full: Vec<PlainChunk>,
    filling: ChunkBuilder,
}

impl RowsBuilder {
    pub fn new(kind: Kind) -> Self {
        Self { kind, full: Vec::new(), filling: ChunkBuilder::new(kind) }
    }

    /// Adds a row. A rejection names rows by the order of these calls, from 0.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        self.filling.push(row)?;
        if self.filling.is_full() {
            self.full.push(self.filling.take());
        }
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.filling.end_row()
    }

    pub fn finish(mut self) -> Rows {
        if self.filling.count() > 0 {
            self.full.push(self.filling.take());
        }
        Rows { kind: self.kind, chunks: self.full.into(), flows: Flows::default() }
    }
}

/// The finished rows of a batch. Cheap to clone.
#[derive(Clone)]
pub struct Rows {
    pub(crate) kind: Kind,
    /// All but the last are full.
    pub(crate) chunks: Arc<[PlainChunk]>,
    pub(crate) flows: Flows,
}

impl Rows {
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// States the batch's deposits less its withdrawals, which the ledger's limits may demand.
    #[must_use]
    pub fn with_flows(self, flows: Flows) -> Self {
        Self { flows, ..self }
    }

    pub fn flows(&self) -> &Flows {
        &self.flows
    }

    pub fn plain_chunks(&self) -> &[PlainChunk] {
        &self.chunks
    }

    pub fn count(&self) -> u32 {
        self.chunks.last().map_or(0, |last| last.indexes.end)
    }

    /// Checks and parses them all.
    pub fn read(&self) -> Result<Vec<Row<'_>>, Malformed> {
        let chunks = self.chunks.iter().map(|chunk| chunk.read(self.kind));
        Ok(chunks.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// In the plain encoding.
    pub fn to_chunks(&self) -> impl Iterator<Item = RowsChunk> {
        self.chunks.iter().map(PlainChunk::unpacked)
    }

    /// Covers every byte of [`Self::to_chunks`].
    pub fn digest(&self) -> [u8; 32] {
        self.table().digest(self.kind)
    }

    pub(crate) fn table(&self) -> ChunkTable {
        let mut table = ChunkTable::default();
        self.to_chunks().for_each(|chunk| table.push(&chunk));
        table
    }
}
