//! The folder `upgrade/` in the store, through which machines hand over what no one of them can finish:
//! a pin's slices may be on several, and only the cluster folder has the secret.
//!
//! ```text
//! upgrade/notes/DIGEST                   what some disks know, as JSON
//! upgrade/chunks/BATCH-SLICE/NUMBER      a part of a piece
//! upgrade/pieces/BATCH-SLICE-COUNT       empty, and written once all of its chunks are
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use rootbook_objects::{Objects, StoreError, StoreErrorKind};

use crate::listing::stretches;
use crate::notes::NOTES;
use crate::pieces::{CHUNKS, Piece, Place, chunk_name};
use crate::side_by_side;
use crate::work::Work;

const PIECES: &str = "upgrade/pieces/";
const AT_ONCE: usize = 16;

pub async fn staged_pieces(objects: &Arc<dyn Objects>) -> Result<Vec<Piece>> {
    let parse = |name: String| {
        let mut numbers = name.strip_prefix(PIECES)?.split('-');
        Some(Piece {
            batch: numbers.next()?.parse().ok()?,
            slice: numbers.next()?.parse().ok()?,
            count: numbers.next()?.parse().ok()?,
            origin: format!("the store: {name}"),
            place: Place::Staged(objects.clone()),
        })
    };
    Ok(objects.list(PIECES, None, usize::MAX).await?.into_iter().filter_map(parse).collect())
}

/// For a store that has been founded. What a bucket's lock keeps is left for a later call.
pub async fn tidy(objects: &Arc<dyn Objects>, spared: Option<String>) -> Result<()> {
    for folder in [NOTES, PIECES, CHUNKS] {
        let mut jobs = Vec::new();
        let names = objects.list(folder, None, usize::MAX).await?;
        for name in names.into_iter().filter(|name| Some(name) != spared.as_ref()) {
            let objects = objects.clone();
            jobs.push(async move {
                match objects.remove(&name).await {
                    Err(StoreError { kind: StoreErrorKind::Locked, .. }) => Ok(()),
                    removed => Ok(removed?),
                }
            });
        }
        side_by_side(AT_ONCE, jobs).await?;
    }
    Ok(())
}

impl Work {
    /// Every pin's slices, and then each segment that no staged piece leads to.
    pub async fn stage(self: &Arc<Self>) -> Result<()> {
        let stretches = stretches(self.deltas.lock().iter().copied());
        let staged = staged_pieces(self.objects()).await?;
        let mut jobs = Vec::new();
        for slice in self.kept.store.slicing().all().slices() {
            let mut own = self.pieces.lock().clone();
            own.retain(|piece| piece.slice == slice);
            own.sort_by_key(|piece| piece.batch);
            let staged = staged.iter().filter(|piece| piece.slice == slice);
            let mut staged = BTreeSet::from_iter(staged.map(|piece| piece.batch));
            let starts = Vec::from_iter(stretches.iter().map(|it| *it.start() - 1));
            let work = self.clone();
            jobs.push(async move {
                for piece in own {
                    let start = starts.iter().copied().rfind(|&start| start <= piece.batch);
                    let start = start.filter(|_| matches!(piece.place, Place::Segment(_)));
                    let is_needed =
                        staged.range(start.unwrap_or(piece.batch)..=piece.batch).next().is_none();
                    if is_needed && work.if_sound(piece.clone()).await?.is_some() {
                        work.stage_piece(&piece).await?;
                        staged.insert(piece.batch);
                    }
                }
                Ok(())
            });
        }
        side_by_side(AT_ONCE, jobs).await.map(drop)
    }

    async fn stage_piece(&self, piece: &Piece) -> Result<()> {
        for chunk in piece.chunks() {
            let records = piece.encoded(chunk).await?;
            let bytes = [&records[..], &crc32fast::hash(&records).to_be_bytes()].concat();
            let name = chunk_name(piece, chunk);
            let _taken_by_its_like = self.objects().create(&name, bytes.into()).await?;
        }
        let name = format!("{PIECES}{}-{}-{}", piece.batch, piece.slice, piece.count);
        let _taken_by_its_like = self.objects().create(&name, Bytes::new()).await?;
        Ok(())
    }
}
