//! The root of the model's books, by the definition. Nothing here is shared with the store.

use rayon::prelude::*;
use rootbook_protocol::{Amount, Leaf, Secret, Subtree, value_hash};
use rootbook_workload::{Slot, View};

use crate::naming::Entry;

/// The leaves of 300 million entries take 19 GB, so this notes the first byte of each path and
/// then builds the 256 subtrees apart. That hashes each name twice, and takes a byte an entry.
pub fn recompute(view: &View) -> Subtree {
    let books = view.books();
    let secret = Secret(books.secret());
    let first_bytes: Vec<u8> = (0..books.slots())
        .into_par_iter()
        .map(|slot| Entry::of(books, slot).tag(&secret).path().0[0])
        .collect();

    let leaf = |slot: Slot| {
        let amount = Some(Amount(view.balance(slot))).filter(|amount| !amount.is_zero())?;
        let entry = Entry::of(books, slot);
        let tag = entry.tag(&secret);
        Some(Leaf { path: tag.path(), value_hash: value_hash(&tag, amount, &entry.asset) })
    };
    let subtree = |first_byte: u8| {
        let slots = memchr::memchr_iter(first_byte, &first_bytes);
        let mut leaves: Vec<_> = slots.filter_map(|slot| leaf(slot as Slot)).collect();
        leaves.sort_unstable();
        Subtree::of(&leaves, u8::BITS as usize)
    };

    let mut level: Vec<_> = (0..=u8::MAX).into_par_iter().map(subtree).collect();
    while level.len() > 1 {
        level = level.chunks(2).map(|pair| Subtree::join(pair[0], pair[1])).collect();
    }
    level[0]
}
