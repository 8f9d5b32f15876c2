//! Objects of the history that a fault has damaged or lost.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rootbook_objects::MemoryStore;

use crate::object_names::{BLOCKS, POLICY, block_of, first_copy, is_of_history, name_in};

#[derive(Clone, Copy, Debug)]
pub enum Wound {
    FlippedBit,
    Lost,
}

#[derive(Default)]
pub struct Wounds {
    /// What each held before.
    proper: BTreeMap<String, Bytes>,
    /// Those too that were mended or put back since.
    pub ever: BTreeSet<String>,
    /// All that damage has made, under any name.
    spoiled: BTreeSet<Bytes>,
}

impl Wounds {
    pub fn sound_in(&self, place: &MemoryStore) -> BTreeMap<String, Bytes> {
        let mut objects = place.contents();
        objects.retain(|name, bytes| is_of_history(name) && !self.spoiled.contains(bytes));
        objects
    }

    /// Gives whether there was such an object.
    pub fn inflict(&mut self, place: &MemoryStore, name: &str, wound: Wound) -> bool {
        let Some(proper) = self.sound_in(place).remove(name) else { return false };
        self.proper.insert(name.to_owned(), proper);
        self.ever.insert(first_copy(name).to_owned());
        match wound {
            Wound::FlippedBit => place.damage(name),
            Wound::Lost => place.lose(name),
        }
        self.spoiled.extend(place.contents().remove(name));
        true
    }

    pub fn garble(&mut self, bytes: &[u8], random: u64) -> Bytes {
        let mut garbled = bytes.to_vec();
        garbled[(random / 8) as usize % bytes.len()] ^= 1 << (random % 8);
        let garbled = Bytes::from(garbled);
        self.spoiled.insert(garbled.clone());
        garbled
    }

    /// As an operator would, from a backup.
    pub fn put_back(&mut self, place: &MemoryStore, name: &str) {
        if let Some(proper) = self.proper.remove(name)
            && !self.sound_in(place).contains_key(name)
        {
            place.overwrite(name, proper);
        }
    }

    pub fn undo_in(&self, copy: &MemoryStore) {
        self.proper.iter().for_each(|(name, proper)| copy.overwrite(name, proper.clone()));
    }

    pub fn forget(&mut self) {
        self.proper.clear();
    }

    /// Whether the rest of the store would be enough to make `name` again.
    pub fn could_be_mended(&self, place: &MemoryStore, name: &str) -> bool {
        let sound = self.sound_in(place);
        let Some(block) = block_of(name) else {
            return name.starts_with(POLICY) && copies(&sound, name) > 1;
        };
        sound.contains_key(&format!("{}/manifest", name_in(BLOCKS, block)))
            && self.unmended(place).iter().all(|other| block_of(other) != Some(block))
    }

    pub fn unmended(&self, place: &MemoryStore) -> Vec<String> {
        let sound = self.sound_in(place);
        let lacks = |name: &&String| copies(&sound, name) <= usize::from(name.starts_with(POLICY));
        self.proper.keys().filter(lacks).cloned().collect()
    }
}

fn copies(objects: &BTreeMap<String, Bytes>, name: &str) -> usize {
    objects.keys().filter(|other| first_copy(other) == first_copy(name)).count()
}
