//! Stored files. Checksums are made to fit first, so that the parsers behind them are reached.

use std::sync::Arc;

use rootbook_engine::{Hashable, Store};
use rootbook_feed::{CosignatureStore, DeltaCache};
use rootbook_io::{Disk, Host, MemoryDisk};
use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_raft::fuzzing::record::{HEADER_BYTES, Header as RecordHeader, Kind};
use rootbook_raft::fuzzing::record::{Meaning, Stamp, checksum};
use rootbook_raft::{LogId, Term};
use rootbook_replica::Accepted;
use rootbook_replica::fuzzing::{self as accepted_log, AcceptedLog};
use tokio_util::sync::CancellationToken;

use crate::chain::{CHAIN, live_trust};
use crate::messages::manifest;
use crate::target::{Target, block_on, tagged};

fn number(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
}

/// Makes the last four bytes the CRC-32 of the others.
fn seal(bytes: &mut [u8]) {
    if let Some((contents, stored)) = bytes.split_last_chunk_mut() {
        *stored = checksum(&[contents]).to_be_bytes();
    }
}

fn sealed_every(record_bytes: usize, input: &[u8]) -> Vec<u8> {
    let mut bytes = input.to_vec();
    bytes.chunks_exact_mut(record_bytes).for_each(seal);
    bytes
}

fn contents(disk: &dyn Disk, name: &str) -> Vec<u8> {
    disk.read(name).unwrap().unwrap()
}

const STAMP: Stamp = Stamp { sequence: 1, salt: 0x5A17_5A17_5A17_5A17 };

/// Seals every record that starts with the salt.
fn seal_log(file: &mut [u8]) {
    for offset in (0..file.len().saturating_sub(HEADER_BYTES - 1)).step_by(8).rev() {
        let (header, rest) = file[offset..].split_at_mut(HEADER_BYTES);
        if header.starts_with(&STAMP.salt.to_be_bytes()) {
            let length = number(header, 40).unwrap() + number(header, 44).unwrap();
            let payload = checksum(&[rest.get(..length).unwrap_or_default()]);
            header[48..52].copy_from_slice(&payload.to_be_bytes());
            let place = [STAMP.sequence, offset as u64].map(u64::to_be_bytes).concat();
            let whole = checksum(&[&place, &header[..52]]);
            header[52..].copy_from_slice(&whole.to_be_bytes());
        }
    }
}

fn log_file() -> Vec<u8> {
    let id = |term, index| LogId { term: Term(term), index };
    let entry = |id, kind, previous| Meaning::Entry { id, kind, previous_term: Term(previous) };
    let mut file = Vec::new();
    for meaning in [
        Meaning::Term(Term(1)),
        entry(id(1, 1), Kind::Opening, 0),
        entry(id(1, 2), Kind::Command, 1),
        Meaning::Synced { term: Term(1), last: id(1, 2) },
        entry(id(2, 2), Kind::Flagged, 1),
    ] {
        RecordHeader::new(meaning, b"head", b"body").encode(STAMP, file.len() as u64, &mut file);
        file.extend(b"headbody");
    }
    file
}

/// An input is a log file beside a sound checkpoint, or the reverse.
pub const RAFT_LOG: Target = Target {
    name: "raft-log",
    seeds: || {
        let disk = MemoryDisk::new();
        manifest().write(&disk).unwrap();
        vec![tagged(0, log_file()), tagged(1, contents(&disk, "checkpoint"))]
    },
    check: |input| {
        let Some((&choice, bytes)) = input.split_first() else { return false };
        let data: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let (folder, mut bytes) = (data.folder("raft").unwrap(), bytes.to_vec());
        if choice == 1 {
            seal(&mut bytes);
            folder.replace("checkpoint", &bytes).unwrap();
            bytes = log_file();
        } else {
            manifest().write(&*folder).unwrap();
            seal_log(&mut bytes);
        }
        folder
            .replace(&format!("log-{:016x}-{:016x}", STAMP.sequence, STAMP.salt), &bytes)
            .unwrap();
        rootbook_raft::check(&data).is_ok_and(|damage| damage.is_empty())
    },
};

const SEGMENT: &str = "slice-000.segment";

fn store(disk: &MemoryDisk) -> Store {
    let slicing = CHAIN[1].model.slicing;
    Store::new(Arc::new(disk.clone()), slicing, slicing.all(), Default::default())
}

fn segment<R: Hashable>(records: Vec<R>) -> Vec<u8> {
    let disk = MemoryDisk::new();
    let mut loader = store(&disk).load(0, BatchNumber(1)).unwrap();
    loader.push(&records).unwrap();
    loader.finish_without_tree(&CHAIN[1].model.assets).unwrap();
    contents(&disk, SEGMENT)
}

/// Seals a segment of one block.
fn seal_segment(file: &mut [u8]) -> Option<()> {
    let (head, rest) = file.split_first_chunk_mut::<16>()?;
    let (records, tail) = rest.split_last_chunk_mut::<16>()?;
    tail[..4].copy_from_slice(&checksum(&[records]).to_be_bytes());
    let framing = checksum(&[head, &tail[..12]]);
    tail[12..].copy_from_slice(&framing.to_be_bytes());
    Some(())
}

fn opens<R: Hashable>(disk: &MemoryDisk, leaf: impl Fn(&R) -> Leaf) -> bool {
    let mut records = Vec::new();
    let opened = store(disk).open(0, &CHAIN[1].model.assets, |some: &[R]| records.extend(some));
    let Ok(slice) = opened else { return false };
    let leaves: Vec<_> = records.iter().map(leaf).collect();
    assert_eq!(slice.subtree(), Subtree::of(&leaves, 1));
    let pinned = slice.reader().pin_newest();
    for (leaf, record) in leaves.iter().zip(records) {
        assert_eq!(pinned.get(&leaf.path).unwrap(), Some(record));
    }
    true
}

/// A segment that opens has the subtree that its records define, and finds each of them.
pub const SEGMENTS: Target = Target {
    name: "segments",
    seeds: || {
        let entries = || CHAIN[1].model.in_slice(0);
        let open = segment(entries().map(|entry| entry.open).collect());
        vec![open, segment(entries().map(|entry| entry.blind).collect())]
    },
    check: |input| {
        let (disk, mut file) = (MemoryDisk::new(), input.to_vec());
        seal_segment(&mut file);
        disk.replace(SEGMENT, &file).unwrap();
        let is_whole = rootbook_engine::check(&disk).unwrap().is_empty();
        let opened = opens(&disk, |open: &OpenRecord| open.blind(&CHAIN[1].model.assets).unwrap())
            | opens(&disk, |blind: &BlindRecord| *blind);
        assert!(is_whole || !opened, "a damaged segment opens");
        opened
    },
};

/// A feed server's disk with the whole chain in its archive.
pub async fn archived() -> MemoryDisk {
    let disk = MemoryDisk::new();
    DeltaCache::found(&disk, CHAIN[0].published.clone(), CHAIN[0].model.assets.clone()).unwrap();
    let archive = DeltaCache::open(&Host::inline(disk.clone()), Default::default()).await.unwrap();
    archive.append(CHAIN[1].batch()).await.unwrap();
    archive.append(CHAIN[2].batch()).await.unwrap();
    tokio::select! {
        biased;
        flushed = archive.flush() => flushed.unwrap(),
        ended = archive.run(CancellationToken::new()) => panic!("the archive ended: {ended:?}"),
    }
    disk
}

const HEADERS: &str = "000000000000.headers";
const NEWEST: &str = "000000000002.batch";

/// An input is the file of headers, the newest batch's file, or a batch file under its own number.
pub const ARCHIVE: Target = Target {
    name: "archive",
    seeds: || {
        let folder = block_on(archived()).folder("archive").unwrap();
        let batch = contents(&*folder, NEWEST);
        vec![tagged(0, contents(&*folder, HEADERS)), tagged(1, &batch), tagged(2, &batch)]
    },
    check: |input| {
        let Some((&choice, bytes)) = input.split_first() else { return false };
        let mut file = bytes.to_vec();
        number(bytes, 4).and_then(|front| file.get_mut(..front + 12)).map(seal);
        let own_number = bytes.get(8..).map(|front| SignedHeader::read(&mut Reader::new(front)));
        let (name, file) = match (choice, own_number) {
            (0, _) => (HEADERS.into(), sealed_every(SignedHeader::BYTES + 4, bytes)),
            (2, Some(Ok(signed))) => (format!("{:012}.batch", signed.header.batch), file),
            _ => (NEWEST.into(), file),
        };
        block_on(async {
            let disk = archived().await;
            disk.folder("archive").unwrap().replace(&name, &file).unwrap();
            let is_whole = rootbook_feed::check(&disk).unwrap().is_empty();
            let archive = DeltaCache::open(&Host::inline(disk), Default::default()).await.unwrap();
            let head = archive.head().unwrap().batch();
            let _ = (archive.headers(head, 2).await, archive.headers(BatchNumber(0), 9).await);
            let _ = (archive.header_by_id(BatchId(1003)).await, archive.handovers().await);
            if let Ok(batch) = archive.batch(head, Form::Open, None).await {
                let digests = batch.published.table.iter().map(|summary| summary.open);
                assert!(
                    batch.slices.iter().zip(digests).all(|(bytes, it)| Digest::of(bytes) == it)
                );
            }
            let _ = archive.batch(head, Form::Blind, None).await;
            is_whole
        })
    },
};

/// The cosignature store gives out only enrolled auditors' cosignatures of the header asked for.
pub const COSIGNATURE_STORE: Target = Target {
    name: "board",
    seeds: || {
        let record = |auditor| [CHAIN[1].cosignature(auditor).encode(), vec![0; 4]].concat();
        vec![[1, 2, 3, 1].map(record).concat()]
    },
    check: |input| {
        let (disk, file) = (MemoryDisk::new(), sealed_every(Cosignature::BYTES + 4, input));
        disk.folder("board").unwrap().replace("cosignatures", &file).unwrap();
        rootbook_feed::check(&disk).unwrap();
        let settings =
            rootbook_feed::CosignatureStoreSettings { keep_batches: 2, ..Default::default() };
        let cosignature_store =
            block_on(CosignatureStore::open(&Host::inline(disk), live_trust(), settings)).unwrap();
        let (header, trust) = (CHAIN[1].published.header(), &crate::chain::TRUST);
        let kept = cosignature_store.cosignatures(header);
        assert!(kept.iter().all(|one| one.is_about(header) && trust.ever_counts(one)));
        !kept.is_empty()
    },
};

const SLOT_BYTES: usize = 512;
const ENTRY_BYTES: usize = 4 + SignedHeader::BYTES + 11;

/// The newest entry is the same after the accepted log has rewritten itself.
pub const ACCEPTED_LOG: Target = Target {
    name: "accepted-log",
    seeds: || {
        let disk = Arc::new(MemoryDisk::new());
        let accepted = CHAIN.each_ref().map(|stage| {
            let (signed, slices) = (stage.published.signed, stage.model.slicing.all());
            Accepted { signed, form: Form::Open, slices, since: BatchNumber(0) }
        });
        AcceptedLog::open(disk.clone()).unwrap().add(&accepted).unwrap();
        vec![contents(&*disk, "accepted")[..3 * SLOT_BYTES].to_vec()]
    },
    check: |input| {
        let (disk, mut file) = (Arc::new(MemoryDisk::new()), input.to_vec());
        for slot in file.chunks_exact_mut(SLOT_BYTES) {
            let (entry, rest) = slot.split_at_mut(ENTRY_BYTES);
            rest[..32].copy_from_slice(&sha256(&[entry]));
        }
        disk.replace("accepted", &file).unwrap();
        accepted_log::check(&*disk).unwrap();
        let last = AcceptedLog::open(disk.clone()).unwrap().last();
        assert_eq!(AcceptedLog::open(disk).unwrap().last(), last);
        last.is_some()
    },
};
