//! Evidence against the ledger, which is kept for ever, founded or not.
//!
//! ```text
//! an object = "RBEV" ‖ version (1 byte) ‖ the name of its file on feed servers ‖ "\n" ‖ the evidence
//! ```

use bytes::Bytes;
use rootbook_protocol::{BatchNumber, Digest, Encoded, Evidence};

use crate::error::HistoryError;
use crate::names::{Document, Name};
use crate::store::HistoryStore;

const PREAMBLE: &[u8] = b"RBEV\x01";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EvidenceFile {
    /// Such as `auditor-0.0123456789abcdef.evidence`. It says who found it.
    pub name: String,
    pub encoded: Bytes,
}

impl EvidenceFile {
    fn accused_batch(&self) -> BatchNumber {
        match Evidence::decode(&self.encoded) {
            Ok(
                Evidence::Fork(headers)
                | Evidence::BrokenLink(headers)
                | Evidence::BadAssets { headers, .. },
            ) => headers[1].header.batch,
            Ok(Evidence::Incoherent(published)) => published.batch(),
            Ok(Evidence::BadSlice(dispute)) => dispute.after.batch(),
            Ok(Evidence::TwoKeys(_)) | Err(_) => BatchNumber::GENESIS,
        }
    }

    fn decode(bytes: &Bytes) -> Option<Self> {
        let rest = bytes.strip_prefix(PREAMBLE)?;
        let end = rest.iter().position(|&byte| byte == b'\n')?;
        let name = str::from_utf8(&rest[..end]).ok()?.to_owned();
        Some(Self { name, encoded: bytes.slice_ref(&rest[end + 1..]) })
    }
}

impl HistoryStore {
    /// The same file makes the same object, whoever writes it and whenever.
    pub async fn put_evidence(&self, file: &EvidenceFile) -> Result<Name, HistoryError> {
        let bytes = [PREAMBLE, file.name.as_bytes(), b"\n", &file.encoded].concat();
        let name = Name::Document(Document::Evidence, file.accused_batch(), Digest::of(&bytes));
        self.put_traced(name, bytes.into()).await.map(|()| name)
    }

    /// `name` is one of the [names](Self::document_names) of [`Document::Evidence`].
    pub async fn evidence(&self, name: Name) -> Result<EvidenceFile, HistoryError> {
        let file = EvidenceFile::decode(&self.document(name).await?);
        file.ok_or_else(|| HistoryError::damaged(name, "a later release wrote it"))
    }
}
