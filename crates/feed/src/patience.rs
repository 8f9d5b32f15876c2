//! How long "cannot tell" is kept apart from "gone".

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// How long a node or a file that may alone have a batch is waited for. Enough for a reboot.
const PATIENCE: Duration = Duration::from_secs(600);

/// Things that keep failing, each with when it first and last did.
pub struct Failures<K>(BTreeMap<K, (Instant, Instant)>);

impl<K> Default for Failures<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Failures<K> {
    /// One that has not failed for as long as it would be waited for starts afresh.
    pub fn note(&mut self, key: K) {
        let now = Instant::now();
        self.0.retain(|_, (_, last)| now - *last < PATIENCE);
        self.0.entry(key).or_insert((now, now)).1 = now;
    }

    /// Whether it has failed, and may yet be expected back.
    pub fn is_awaited(&self, key: &K) -> bool {
        self.0.get(key).is_some_and(|(first, _)| first.elapsed() < PATIENCE)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.0.contains_key(key)
    }

    pub fn retain(&mut self, still_fails: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| still_fails(key));
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.0.keys()
    }
}
