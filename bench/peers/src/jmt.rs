//! The Jellyfish Merkle tree on RocksDB, with a block cache that holds everything and one synced
//! write a batch. Nothing is pruned, which only spares it work. The crate hashes on one thread.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use bench_harness::measure::Timing;
use bench_harness::traffic::{Key, Update};
use jmt::storage::{LeafNode, Node, NodeKey, TreeReader};
use jmt::{KeyHash, OwnedValue, Sha256Jmt, Version};
use rocksdb::{BlockBasedOptions, Cache, DB, Options, WriteBatch, WriteOptions};

use crate::{Setup, System, by_path, path};

pub struct Jmt {
    db: DB,
    versions: Version,
}

pub fn open(setup: &Setup) -> Result<Jmt> {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_lru_cache(setup.entries as usize * 400 + (1 << 30)));
    table.set_bloom_filter(10.0, false);
    let mut options = Options::default();
    options.create_if_missing(true);
    options.increase_parallelism(setup.threads.try_into()?);
    options.set_write_buffer_size(256 << 20);
    options.set_block_based_table_factory(&table);
    Ok(Jmt { db: DB::open(&options, setup.folder)?, versions: 0 })
}

/// Version first, so that new nodes sort after old ones and compaction has little to move.
fn node_key(key: &NodeKey) -> Result<Vec<u8>> {
    Ok([&b"n"[..], &key.version().to_be_bytes(), &borsh::to_vec(key.nibble_path())?].concat())
}

/// Newest first, so that a seek finds the value at a version.
fn value_key(key: KeyHash, version: Version) -> Vec<u8> {
    [&b"v"[..], &key.0, &(!version).to_be_bytes()].concat()
}

impl TreeReader for Jmt {
    fn get_node_option(&self, key: &NodeKey) -> Result<Option<Node>> {
        Ok(self
            .db
            .get_pinned(node_key(key)?)?
            .map(|bytes| borsh::from_slice(&bytes))
            .transpose()?)
    }

    fn get_value_option(&self, version: Version, key: KeyHash) -> Result<Option<OwnedValue>> {
        let (wanted, mut cursor) = (value_key(key, version), self.db.raw_iterator());
        cursor.seek(&wanted);
        cursor.status()?;
        let found = cursor
            .item()
            .filter(|(key, value)| key.starts_with(&wanted[..33]) && !value.is_empty());
        Ok(found.map(|(_, value)| value.to_vec()))
    }

    fn get_rightmost_leaf(&self) -> Result<Option<(NodeKey, LeafNode)>> {
        bail!("only restoring from a snapshot asks for this")
    }
}

impl System for Jmt {
    fn batches(&self) -> (u64, u64) {
        (10, 20)
    }

    fn load(&mut self, entries: u64) -> Result<()> {
        self.load_in_path_order(entries, 1 << 18)
    }

    fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
        let start = Instant::now();
        let values =
            by_path(updates).into_iter().map(|(path, value)| (KeyHash(path), value.map(Vec::from)));
        let (_root, changed) = Sha256Jmt::new(self).put_value_set(values, self.versions)?;
        let root = start.elapsed();

        let mut batch = WriteBatch::default();
        for (key, node) in changed.node_batch.nodes() {
            batch.put(node_key(key)?, borsh::to_vec(node)?);
        }
        for (&(version, key), value) in changed.node_batch.values() {
            batch.put(value_key(key, version), value.as_deref().unwrap_or_default());
        }
        let mut synced = WriteOptions::default();
        synced.set_sync(true);
        self.db.write_opt(batch, &synced)?;
        self.versions += 1;
        Ok(Timing { root: Some(root), durable: start.elapsed() })
    }

    fn prove(&mut self, keys: &[Key]) -> Result<()> {
        for key in keys {
            black_box(Sha256Jmt::new(self).get_with_proof(KeyHash(path(key)), self.versions - 1)?);
        }
        Ok(())
    }
}
