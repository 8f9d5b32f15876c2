//! One published batch with its delta.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_protocol::{AssetList, BatchNumber, Form, Header, Published, SliceRange};

use crate::Inserts;

/// Cheap to clone.
#[derive(Clone)]
pub struct Batch {
    pub published: Arc<Published>,
    /// The list that the header names. Empty in the blind form.
    pub assets: Arc<AssetList>,
    pub form: Form,
    pub range: SliceRange,
    /// The encoding of each slice in `range`. Genesis has none.
    pub slices: Vec<Bytes>,
    /// The numbers of those that are [short](crate::ShortSlice), and so not checked. There are none
    /// unless they were [asked for](crate::FeedClient::follow_short).
    pub short: BTreeSet<usize>,
    /// For each slice, if the ledger has told. An archive keeps these in memory alone.
    pub inserts: Vec<Inserts>,
}

impl Batch {
    /// A batch as an archive takes it: every slice, in the open form.
    pub fn whole(published: Arc<Published>, assets: Arc<AssetList>, slices: Vec<Bytes>) -> Self {
        let range = published.header().slicing.all();
        Self::new(published, assets, Form::Open, range, slices)
    }

    pub(crate) fn new(
        published: Arc<Published>,
        assets: Arc<AssetList>,
        form: Form,
        range: SliceRange,
        slices: Vec<Bytes>,
    ) -> Self {
        let (short, inserts) = Default::default();
        Self { published, assets, form, range, slices, short, inserts }
    }

    pub fn header(&self) -> &Header {
        self.published.header()
    }

    pub fn number(&self) -> BatchNumber {
        self.published.batch()
    }

    /// A slice by its number in the whole tree.
    pub fn slice(&self, slice: usize) -> Option<&Bytes> {
        self.slices.get(slice.checked_sub(self.range.first())?)
    }

    /// Whether every slice of its range is here. They come in order.
    pub fn has_arrived(&self) -> bool {
        self.slices.len() == self.range.slices().count()
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.form == Form::Open
            && self.short.is_empty()
            && self.slices.len() == slice_count(self.header())
    }

    /// Roughly what it takes in memory or on disk.
    pub fn bytes(&self) -> u64 {
        let table = size_of_val(&*self.published.table) + size_of::<Published>();
        (table + self.slices.iter().map(Bytes::len).sum::<usize>()) as u64
    }
}

/// How many slices the header's delta has.
pub(crate) fn slice_count(header: &Header) -> usize {
    if header.batch == 0 { 0 } else { header.slicing.count() }
}
