//! A small cache that drops what was used longest ago.

use std::collections::BTreeMap;

use parking_lot::Mutex;

pub struct Lately<K, V> {
    room: usize,
    held: Mutex<Held<K, V>>,
}

struct Held<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    weight: usize,
    uses: u64,
}

struct Entry<V> {
    value: V,
    weight: usize,
    last_use: u64,
}

impl<K: Ord + Copy, V: Clone> Lately<K, V> {
    pub fn new(room: usize) -> Self {
        Self { room, held: Mutex::new(Held { entries: BTreeMap::new(), weight: 0, uses: 0 }) }
    }

    pub fn get(&self, key: K) -> Option<V> {
        let held = &mut *self.held.lock();
        let entry = held.entries.get_mut(&key)?;
        held.uses += 1;
        entry.last_use = held.uses;
        Some(entry.value.clone())
    }

    /// A value that outweighs the whole room is not kept.
    pub fn put(&self, key: K, value: V, weight: usize) {
        if weight > self.room {
            return;
        }
        let held = &mut *self.held.lock();
        held.uses += 1;
        let replaced = held.entries.insert(key, Entry { value, weight, last_use: held.uses });
        held.weight = held.weight + weight - replaced.map_or(0, |entry| entry.weight);
        while held.weight > self.room {
            let oldest = held.entries.iter().min_by_key(|(_, entry)| entry.last_use);
            let (&key, entry) = oldest.expect("only entries have weight");
            held.weight -= entry.weight;
            held.entries.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_within_its_room_what_was_used_last() {
        let cache = Lately::new(4);
        cache.put(1, 'a', 2);
        cache.put(2, 'b', 2);
        cache.put(2, 'c', 2);
        assert_eq!(cache.get(1), Some('a'));
        cache.put(3, 'd', 1);
        cache.put(4, 'e', 5);
        assert_eq!([1, 2, 3, 4].map(|key| cache.get(key)), [Some('a'), None, Some('d'), None]);
    }
}
