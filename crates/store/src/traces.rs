//! A *trace* shows that an object was stored. Without one, the loss of an object that only a listing
//! finds would leave no sign.
//!
//! It is written after its subject, in another folder. A subject with no trace is no fault, since its
//! writer may have stopped between the two, or be of an earlier release. A scrub gives it one.
//!
//! ```text
//! of a whole group of headers = CRC-32 of nothing, since ledger nodes have the headers
//! of a pack of cosignatures   = its coverage ‖ CRC-32 of that, since other packs may make up for it
//! of another document         = the document, since nothing else may have it
//! ```

use bytes::Bytes;
use rootbook_protocol::{DecodeError, Digest, Reader};

use crate::checksum::{self, ensure};
use crate::cosignatures::coverage_of_pack;
use crate::error::{HistoryError, is_sound};
use crate::names::{Document, Name, Traced};
use crate::store::HistoryStore;

impl Traced {
    /// `None` unless its trace is a whole copy.
    pub(crate) fn digest_of_copy(self) -> Option<Digest> {
        match self {
            Self::Headers(_) | Self::Document(Document::Cosignatures, ..) => None,
            Self::Document(_, _, digest) => Some(digest),
        }
    }

    fn encode(self, subject: Bytes) -> Bytes {
        let mut summary = match self {
            Self::Headers(_) => Vec::new(),
            Self::Document(Document::Cosignatures, ..) => coverage_of_pack(&subject).encode(),
            Self::Document(..) => return subject,
        };
        checksum::close(&mut summary, 0);
        summary.into()
    }

    fn content(self, trace: &Bytes) -> Result<Bytes, DecodeError> {
        if let Some(digest) = self.digest_of_copy() {
            ensure(digest == Digest::of(trace), "it fails its digest")?;
            return Ok(trace.clone());
        }
        let mut reader = Reader::new(trace);
        let summary = reader.take(trace.len().saturating_sub(size_of::<u32>()))?;
        checksum::check(trace, &mut reader).map(|()| trace.slice_ref(summary))
    }
}

impl HistoryStore {
    /// `subject` must be stored by now, with these bytes.
    pub(crate) async fn put_trace(&self, subject: Name, bytes: Bytes) -> Result<(), HistoryError> {
        let Some(traced) = Traced::of(subject) else { return Ok(()) };
        self.put(Name::Trace(traced), traced.encode(bytes)).await.map(drop)
    }

    /// For a writer that goes on after it was stopped: gives a trace to all in the folder of `like`.
    pub async fn add_traces(&self, like: Name) -> Result<(), HistoryError> {
        let Some(sample) = Traced::of(like) else { return Ok(()) };
        let traces = self.objects.list(Name::Trace(sample).folder(), None, usize::MAX).await?;
        for subject in self.objects.list(like.folder(), None, usize::MAX).await? {
            if let Some(traced) = Name::parse(&subject).and_then(Traced::of)
                && traces.binary_search(&Name::Trace(traced).to_string()).is_err()
            {
                is_sound(self.retrace(traced).await)?;
            }
        }
        Ok(())
    }

    /// Makes it from its stored subject.
    pub(crate) async fn retrace(&self, traced: Traced) -> Result<(), HistoryError> {
        let bytes = match traced {
            Traced::Headers(first) => self.whole_group(first).await.map(|_| Bytes::new())?,
            Traced::Document(..) => self.document(traced.subject()).await?,
        };
        self.put_trace(traced.subject(), bytes).await
    }

    /// What it holds, without any checksum.
    pub(crate) async fn trace(&self, traced: Traced) -> Result<Bytes, HistoryError> {
        self.get(Name::Trace(traced), 0, |stored| async move {
            traced.content(&stored.whole().await?).map_err(|error| stored.damaged(error))
        })
        .await
    }

    pub(crate) async fn copy_trace(&self, traced: Traced, to: &Self) -> Result<(), HistoryError> {
        let mut bytes = self.trace(traced).await?.to_vec();
        if traced.digest_of_copy().is_none() {
            checksum::close(&mut bytes, 0);
        }
        to.put(Name::Trace(traced), bytes.into()).await.map(drop)
    }
}
