//! Several stores read as one, of which only the first is written.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError, StoreErrorKind, async_trait};
use rootbook_store::{COPIES, Name};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gives {
    All,
    /// Editions from two stores must not pass for one chain.
    NoPolicy,
    OnlyPolicy,
}

pub struct Overlay {
    layers: Vec<(Arc<dyn Objects>, Gives)>,
    /// For each layer, the names that it has given or taken.
    used: Mutex<Vec<BTreeSet<String>>>,
}

impl Overlay {
    pub fn new(layers: Vec<(Arc<dyn Objects>, Gives)>) -> Self {
        Self { used: Mutex::new(vec![BTreeSet::new(); layers.len()]), layers }
    }

    /// What was read from or written to any other layer than `store`, in order. A manifest stands
    /// for its parts. Editions are left out, since only a whole chain of them may be copied.
    pub fn used_beside(&self, store: &Arc<dyn Objects>) -> Vec<Name> {
        let used = self.used.lock();
        let others = self.layers.iter().zip(&*used).filter(|((it, _), _)| !Arc::ptr_eq(it, store));
        let names = BTreeSet::from_iter(others.flat_map(|(_, names)| names));
        let names = names.into_iter().filter_map(|text| Name::parse(text));
        names.filter(|name| !matches!(name, Name::Policy(_))).collect()
    }

    fn note(&self, layer: usize, text: &str) {
        let name = match Name::parse(text) {
            Some(Name::Part(layer, _)) => Some(Name::Manifest(layer)),
            name => name,
        };
        self.used.lock()[layer].extend(name.map(|name| name.to_string()));
    }

    fn holders(&self, name: &str) -> Vec<(usize, &dyn Objects)> {
        let is_policy = name.starts_with(Name::Policy(0).folder());
        let unfit = if is_policy { Gives::NoPolicy } else { Gives::OnlyPolicy };
        let fit = self.layers.iter().enumerate().filter(|(_, (_, gives))| *gives != unfit);
        fit.map(|(place, (objects, _))| (place, &**objects)).collect()
    }

    async fn find(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, StoreError> {
        let holders = self.holders(name);
        let mut places = Vec::from_iter(holders.iter().map(|&holder| (holder, name)));
        // A damaged object would hide the lowest layer's, so that one also answers to the last spare name.
        let first_copy = name.strip_suffix(&format!(".{}", COPIES - 1));
        places.extend(holders.last().copied().zip(first_copy));
        for ((layer, objects), name) in places {
            let found = match range.clone() {
                Some(range) => objects.read_range(name, range).await?,
                None => objects.read(name).await?,
            };
            if found.is_some() {
                self.note(layer, name);
                return Ok(found);
            }
        }
        Ok(None)
    }
}

#[async_trait]
impl Objects for Overlay {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let is_taken = match self.find(name, Some(0..1)).await {
            // The writer then reads it, and goes on to a spare name.
            Err(failure) if failure.kind == StoreErrorKind::Unreadable => true,
            found => found?.is_some(),
        };
        if is_taken {
            return Ok(Creation::Taken);
        }
        self.note(0, name);
        self.layers[0].0.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.find(name, None).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.find(name, Some(range)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        let mut names = BTreeSet::new();
        for (_, objects) in self.holders(prefix) {
            names.extend(objects.list(prefix, after, limit).await?);
        }
        Ok(names.into_iter().take(limit).collect())
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.layers[0].0.remove(name).await
    }
}
