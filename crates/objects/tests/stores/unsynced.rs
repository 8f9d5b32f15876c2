//! A service that shows an object before a power cut would spare it, as MinIO does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::SystemEntropy;
use rootbook_objects::StoreErrorKind::Denied;
use rootbook_objects::{
    Claim, Creation, LinkedSlots, MemoryStore, Objects, Reply, S3Server, Service, Slots,
    StoreError, async_trait, slot_name,
};

use crate::contract::text;

/// Lets the requests of other callers come between.
async fn wait(turns: u64) {
    for _ in 0..turns {
        tokio::task::yield_now().await;
    }
}

#[derive(Default)]
struct Lazy {
    /// With whether each is synced.
    objects: Mutex<BTreeMap<String, (Bytes, bool)>>,
    denies_syncs: bool,
}

impl Lazy {
    fn cut_power(&self) {
        self.objects.lock().retain(|_, (_, is_synced)| *is_synced);
    }
}

/// Its requests each take so many turns.
struct Line(Arc<Lazy>, u64);

fn slots(service: &Arc<Lazy>, turns: u64) -> LinkedSlots {
    LinkedSlots::new(Arc::new(Line(service.clone(), turns)), Arc::new(SystemEntropy))
}

#[async_trait]
impl Service for Line {
    async fn origin(&self, _: &str) -> Result<Option<String>, StoreError> {
        unreachable!()
    }

    async fn create_slot(&self, name: &str, bytes: Bytes) -> Result<Reply<Creation>, StoreError> {
        wait(self.1).await;
        let mut objects = self.0.objects.lock();
        let value = if objects.contains_key(name) { Creation::Taken } else { Creation::Created };
        objects.entry(name.into()).or_insert((bytes, false));
        Ok(Reply { value, is_synced: false })
    }

    async fn read_slot(
        &self,
        name: &str,
        _: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, StoreError> {
        wait(self.1).await;
        let found = self.0.objects.lock().get(name).cloned();
        Ok(found.map(|(value, is_synced)| Reply { value, is_synced }))
    }

    async fn sync(&self, name: &str) -> Result<(), StoreError> {
        wait(self.1).await;
        if self.0.denies_syncs {
            return Err(StoreError::new(Denied, "no right"));
        }
        let mut objects = self.0.objects.lock();
        objects.get_mut(name).ok_or_else(|| StoreError::unreachable("lost"))?.1 = true;
        Ok(())
    }
}

#[async_trait]
impl Objects for Line {
    async fn create(&self, _: &str, _: Bytes) -> Result<Creation, StoreError> {
        unreachable!()
    }

    async fn read(&self, _: &str) -> Result<Option<Bytes>, StoreError> {
        unreachable!()
    }

    async fn read_range(&self, _: &str, _: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        unreachable!()
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<Vec<String>, StoreError> {
        unreachable!()
    }

    async fn remove(&self, _: &str) -> Result<(), StoreError> {
        unreachable!()
    }
}

/// What a caller is told that slot 1 holds, by each call that can tell it.
async fn told(anchor: LinkedSlots, call: u64, own: &str) -> Option<Bytes> {
    match call {
        0 => match anchor.claim(1, text(own)).await.ok()? {
            Claim::Won => Some(text(own)),
            Claim::Held(held) => Some(held),
            Claim::NoPredecessor => panic!("slot 0 was confirmed"),
        },
        1 => anchor.read(1).await.ok()?,
        2 => (anchor.last(0).await.ok()? == Some(1)).then(|| text("first")),
        _ => (anchor.claim(2, text(own)).await.ok()? == Claim::Won).then(|| text("first")),
    }
}

/// A slow writer, a second caller that starts at every moment, and a power cut at every moment.
#[tokio::test]
async fn no_power_cut_takes_a_slot_that_anybody_was_told_of() {
    let mut outcomes = BTreeSet::new();
    for call in 0..4 {
        for (start, cut) in (0..40).flat_map(|start| (0..40).map(move |cut| (start, cut))) {
            let service = Arc::default();
            assert_eq!(slots(&service, 0).claim(0, text(0)).await, Ok(Claim::Won));
            let (first, second, ()) = tokio::join!(
                told(slots(&service, 8), 0, "first"),
                async {
                    wait(start).await;
                    told(slots(&service, 1), call, "second").await
                },
                async {
                    wait(cut).await;
                    service.cut_power();
                }
            );
            service.cut_power();
            let kept = slots(&service, 0).read(1).await.unwrap();
            for told in [&first, &second].into_iter().filter(|told| told.is_some()) {
                assert_eq!(*told, kept, "call {call} at {start}, cut at {cut}");
            }
            outcomes.insert((first.is_some(), second.is_some()));
        }
    }
    assert_eq!(outcomes.len(), 4);
}

#[tokio::test]
async fn keys_that_may_not_sync_go_on_and_report_it() {
    let anchor = slots(&Arc::new(Lazy { denies_syncs: true, ..Lazy::default() }), 0);
    assert_eq!(anchor.claim(0, text(0)).await, Ok(Claim::Won));
    assert_eq!(anchor.read(0).await, Ok(Some(text(0))));
    assert!(anchor.refused_upkeep().unwrap().message.contains("power cut"));
}

#[tokio::test]
async fn minios_last_slot_is_tagged_by_its_writer_or_else_by_a_reader() {
    let server = S3Server::start();
    let is_tagged = |url: &str, slot| {
        let path = format!("{}/{}?tagging=", &url["s3://".len()..], slot_name(slot));
        server.request("GET", &path, "").contains("synced")
    };
    let source = MemoryStore::new(0);
    for slot in 0..2 {
        assert_eq!(source.slots().claim(slot, text(slot)).await, Ok(Claim::Won));
    }
    for location in [server.location("books"), server.locked_location()] {
        let url = location.to_string();
        let objects = location.objects(&server.access()).unwrap();
        for name in [0, 1].map(slot_name) {
            let bytes = source.read(&name).await.unwrap().unwrap();
            assert_eq!(objects.create(&name, bytes).await, Ok(Creation::Created));
        }
        let anchor = location.slots(&server.access()).unwrap();
        assert!(!is_tagged(&url, 1));
        assert_eq!(anchor.read(1).await, Ok(Some(text(1))));
        assert!(is_tagged(&url, 1));
        assert_eq!(anchor.claim(2, text(2)).await, Ok(Claim::Won));
        assert!(is_tagged(&url, 2));
    }
}
