//! One machine's way to one place in the store.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::Entropy;
use rootbook_objects::{
    AsFolder, Creation, LinkedSlots, Location, MemoryStore, Objects, Service, Slots, StoreError,
    async_trait,
};

use crate::machine::Machine;
use crate::store::{BACKUPS, StoreKind, URL};

/// A process that is paused or dead sends and hears nothing.
pub struct Way {
    machine: Machine,
    url: String,
}

impl Way {
    pub fn new(machine: &Machine, place: &Location) -> Arc<Self> {
        Arc::new(Self { machine: machine.clone(), url: place.to_string() })
    }

    pub fn slots(self: Arc<Self>) -> Arc<dyn Slots> {
        let slots = Arc::new(LinkedSlots::new(self.clone(), Arc::new(self.machine.clone())));
        match self.machine.store.kind {
            StoreKind::Folder => Arc::new(AsFolder(slots)),
            StoreKind::Bucket => slots,
        }
    }

    async fn request<F: Future>(
        &self,
        name: &str,
        send: impl FnOnce(MemoryStore) -> F,
    ) -> F::Output {
        let Self { machine, url } = self;
        machine.until_it_runs().await;
        tracing::debug!("{} asks {url} about {name}", machine.name);
        let handle = machine.store.place(url, machine).handle();
        // `init` runs before the simulation does, where a delay would be a real one.
        if turmoil::sim_elapsed().is_some() && !url.starts_with(BACKUPS) {
            handle.set_faults(machine.store.faults_of(name, &machine.name));
        }
        let answer = send(handle).await;
        machine.until_it_runs().await;
        answer
    }
}

#[async_trait]
impl Objects for Way {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let store = &self.machine.store;
        if self.url == URL && store.garbles(name, &self.machine.name) {
            let bytes =
                store.with_wounds(|wounds, _| wounds.garble(&bytes, self.machine.next_u64()));
            let _unheard =
                self.request(name, |place| async move { place.create(name, bytes).await }).await;
            return Err(StoreError::unreachable("a request timed out"));
        }
        self.request(name, |place| async move { place.create(name, bytes).await }).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.request(name, |place| async move { place.read(name).await }).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.request(name, |place| async move { place.read_range(name, range).await }).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.request(prefix, |place| async move { place.list(prefix, after, limit).await }).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.request(name, |place| async move { place.remove(name).await }).await
    }
}

#[async_trait]
impl Service for Way {
    async fn origin(&self, name: &str) -> Result<Option<String>, StoreError> {
        self.request(name, |place| async move { place.origin(name).await }).await
    }
}
