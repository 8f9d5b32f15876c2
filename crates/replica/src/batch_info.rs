//! What all the slices share at one published batch.

use std::sync::Arc;

use rootbook_protocol::{
    AssetList, BatchNumber, Evidence, Header, Published, SignedHeader, TopTree,
};

/// A published batch whose slice table makes its root.
pub struct BatchInfo {
    pub published: Arc<Published>,
    /// Empty in the blind form.
    pub assets: Arc<AssetList>,
    pub top_tree: TopTree,
}

impl BatchInfo {
    pub fn new(
        published: Arc<Published>,
        assets: Arc<AssetList>,
    ) -> Result<Arc<Self>, Box<Evidence>> {
        if !published.is_coherent() {
            return Err(Box::new(Evidence::Incoherent(Box::new(Published::clone(&published)))));
        }
        Ok(Arc::new(Self { top_tree: published.top_tree(), published, assets }))
    }

    pub fn batch(&self) -> BatchNumber {
        self.published.batch()
    }

    pub fn header(&self) -> &Header {
        self.published.header()
    }

    pub fn signed(&self) -> SignedHeader {
        self.published.signed
    }
}

/// Two headers for one batch are the same, or a fork.
pub fn require_same(ours: SignedHeader, theirs: SignedHeader) -> Result<(), Box<Evidence>> {
    if ours.header == theirs.header {
        return Ok(());
    }
    Err(Box::new(Evidence::Fork(Box::new([ours, theirs]))))
}

/// The headers of two batches in a row are linked, or evidence.
pub fn require_link(before: SignedHeader, after: SignedHeader) -> Result<(), Box<Evidence>> {
    let link = after.header.check_follows(&before.header);
    link.map_err(|_| Box::new(Evidence::BrokenLink(Box::new([before, after]))))
}
