//! `GET /v1/deltas/N`: a whole batch from one feed server to another, as the frames of a stream.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rootbook_io::{Lane, Workers};
use rootbook_protocol::{
    AssetList, BatchNumber, Digest, Encoded, Form, FrameKind, Published, SignedHeader,
};
use rootbook_rpc::{CallError, Peer, Refusal, Response, Route, reply};

use crate::batch::slice_count;
use crate::frames::{Frames, frame, malformed};
use crate::{Archive, Batch};

/// From the feed server's own archive only, and without the asset list, which the caller has.
pub(in crate::server) async fn serve(
    archive: &Archive,
    batch: BatchNumber,
) -> Result<Response, Refusal> {
    let Batch { published, slices, .. } = archive.batch(batch, Form::Open, None).await?;
    let front = frame(FrameKind::Published, published.encode());
    let slices = slices.into_iter().flat_map(|slice| frame(FrameKind::Slice, slice));
    Ok(reply::stream(stream::iter(front.into_iter().chain(slices)).map(Ok)))
}

/// The batch of a header that the caller has accepted. `assets` is that header's list or a later.
pub(super) async fn fetch(
    peer: &Peer,
    signed: SignedHeader,
    assets: Arc<AssetList>,
    workers: &Arc<dyn Workers>,
    patience: Duration,
) -> Result<Batch, CallError> {
    let header = signed.header;
    let call = peer.get(&Route::Delta.with(&[&header.batch])).timeout(patience);
    let mut frames = Frames::new(call.send().await?, patience);
    let table = match Published::decode(&frames.next().await?.1).map_err(malformed)? {
        published if published.signed.header == header => published.table,
        _ => return Err(malformed(format!("it has another header for batch {}", header.batch))),
    };
    let mut slices = Vec::new();
    for _ in 0..slice_count(&header) {
        slices.push(frames.next().await?.1);
    }
    frames.finish().await?;
    let check = move || {
        if slices.iter().zip(&table).any(|(slice, summary)| Digest::of(slice) != summary.open) {
            return Err(malformed("a slice fails its digest"));
        }
        let assets = assets.prefix(header.asset_count).filter(|it| it.digest() == header.assets);
        let assets = assets.ok_or_else(|| malformed("its asset list is not the start of ours"))?;
        Ok(Batch::whole(Arc::new(Published { signed, table }), Arc::new(assets), slices))
    };
    workers.run(Lane::Background, check).await
}
