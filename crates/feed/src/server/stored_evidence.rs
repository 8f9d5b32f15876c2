//! The evidence in the store, by the names that its files have on feed servers.

use std::collections::BTreeMap;

use bytes::Bytes;
use rootbook_store::{Document, History, HistoryError, Name};
use tokio::sync::Mutex;

pub(super) struct StoredEvidence {
    history: History,
    /// Evidence can be large, so each object is read only once for its file's name.
    files: Mutex<BTreeMap<String, String>>,
}

/// Each file's name with its object's.
pub(super) struct Listed {
    pub(super) files: Vec<(String, Name)>,
    /// Why there may be more.
    pub(super) damage: Option<HistoryError>,
}

impl StoredEvidence {
    pub(super) fn new(history: History) -> Self {
        Self { history, files: Mutex::default() }
    }

    pub(super) async fn list(&self) -> Result<Listed, HistoryError> {
        let store = self.history.current().await?.store;
        let mut known = self.files.lock().await;
        let mut listed = Listed { files: Vec::new(), damage: None };
        for object in store.document_names(Document::Evidence, None).await? {
            let key = object.to_string();
            if !known.contains_key(&key) {
                match store.evidence(object).await {
                    Err(damage @ HistoryError::Damaged { .. }) => listed.damage = Some(damage),
                    read => _ = known.insert(key.clone(), read?.name),
                }
            }
            listed.files.extend(known.get(&key).map(|file| (file.clone(), object)));
        }
        Ok(listed)
    }

    pub(super) async fn read(&self, name: &str) -> Result<Option<Bytes>, HistoryError> {
        let Listed { files, damage } = self.list().await?;
        let Some(&(_, object)) = files.iter().find(|(file, _)| file == name) else {
            return damage.map_or(Ok(None), Err);
        };
        Ok(Some(self.history.current().await?.store.evidence(object).await?.encoded))
    }
}
