//! One replication stream to each voter, opened before it is needed and used again and again.
//!
//! openraft begins a new stream whenever it changes its plan, which is twice for a new leader.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rootbook_io::Stream;
use rootbook_rpc::{Peer, Route};
use tokio::io::AsyncReadExt;

use super::messages::REPLICATE_ROUTE;
use super::patience::Patience;
use crate::Settings;

/// Locked only to dial, since the far end keeps just the newest stream.
type Slot = Arc<tokio::sync::Mutex<Option<Box<dyn Stream>>>>;

/// By voter name, with what its streams have shown of the link.
#[derive(Default)]
pub struct Spares(Mutex<BTreeMap<String, (Slot, Arc<Patience>)>>);

/// A stream that is in use. Dropping it closes the connection.
pub struct Borrowed {
    pub stream: Box<dyn Stream>,
    pub patience: Arc<Patience>,
    slot: Slot,
}

impl Borrowed {
    /// Only once every message on it has been answered.
    pub async fn give_back(self) {
        *self.slot.lock().await = Some(self.stream);
    }
}

impl Spares {
    pub async fn borrow(&self, peer: &Peer, settings: &Settings) -> io::Result<Borrowed> {
        let (slot, patience) = self.slot(peer);
        let stream = take_or_dial(&mut *slot.lock().await, peer, settings).await?;
        Ok(Borrowed { stream, patience, slot })
    }

    /// Opens a stream, unless one is open already.
    pub async fn fill(&self, peer: &Peer, settings: &Settings) -> io::Result<()> {
        let (slot, _) = self.slot(peer);
        let mut spare = slot.lock().await;
        // The map holds one reference, and this call the other.
        let is_borrowed = Arc::strong_count(&slot) > 2;
        if !is_borrowed {
            *spare = Some(take_or_dial(&mut spare, peer, settings).await?);
        }
        Ok(())
    }

    /// For a voter whose machine may have vanished, which closes nothing.
    pub fn forget(&self, name: &str) {
        if let Some(mut spare) = self.0.lock().get(name).and_then(|(slot, _)| slot.try_lock().ok())
        {
            *spare = None;
        }
    }

    fn slot(&self, peer: &Peer) -> (Slot, Arc<Patience>) {
        self.0.lock().entry(peer.name().to_owned()).or_default().clone()
    }
}

async fn take_or_dial(
    spare: &mut Option<Box<dyn Stream>>,
    peer: &Peer,
    settings: &Settings,
) -> io::Result<Box<dyn Stream>> {
    // Nothing comes unasked on an idle stream but its end.
    if let Some(mut stream) = spare.take()
        && stream.read_u8().now_or_never().is_none()
    {
        return Ok(stream);
    }
    let path = Route::RaftStream.with(&[&REPLICATE_ROUTE]);
    peer.upgrade(&path, settings.stall()).await.map_err(io::Error::other)
}
