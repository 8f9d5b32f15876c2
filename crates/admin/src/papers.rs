//! `data/papers/`: each roster and trust file that this node has had in force. Nothing else has an
//! earlier one while the store is away, or once it has been put back.
//!
//! A file has its object's name, with `+` for `/`. That has a batch's number, which only the store
//! can give. Until then it begins with `waiting-`, and the number is its place in line.

use std::io;

use bytes::Bytes;
use futures::future::try_join_all;
use rootbook_io::{Damage, Disk, Host, Lane};
use rootbook_protocol::{BatchNumber, Digest};
use rootbook_store::{Document, History, HistoryError, Kept, Name};

const FOLDER: &str = "papers";
const WAITING: &str = "waiting-";
const KINDS: [Document; 2] = [Document::Roster, Document::Trust];

#[derive(Clone, PartialEq)]
pub struct Paper {
    pub kind: Document,
    /// `None` for one that is in force now.
    pub last_batch: Option<BatchNumber>,
    pub bytes: Bytes,
}

impl Paper {
    pub async fn store(&self, history: &History) -> Result<(), HistoryError> {
        let kept = history.current().await?;
        let bytes = self.bytes.clone();
        match self.last_batch {
            Some(last) => kept.store.put_document(self.kind, last, bytes).await,
            None => kept.store.put_edition(self.kind, kept.last_batch().await?, bytes).await,
        }
    }
}

pub struct Copies {
    host: Host,
    history: History,
}

struct Sheet {
    kind: Document,
    number: BatchNumber,
    bytes: Bytes,
}

impl Sheet {
    fn name(&self) -> Name {
        Name::Document(self.kind, self.number, Digest::of(&self.bytes))
    }

    fn file(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.name()).replace('/', "+")
    }

    fn is_of(&self, paper: &Paper) -> bool {
        self.kind == paper.kind && self.bytes == paper.bytes
    }
}

fn read_one(folder: &dyn Disk, prefix: &str, file: &str) -> Option<Sheet> {
    let name = Name::parse(&file.strip_prefix(prefix)?.replace('+', "/"))?;
    let Name::Document(kind, number, _) = name else { return None };
    let copy = Sheet { kind, number, bytes: folder.read(file).ok()??.into() };
    (copy.name() == name).then_some(copy)
}

/// The sound ones, each kind in order.
fn read_all(folder: &dyn Disk, prefix: &str) -> io::Result<Vec<Sheet>> {
    Ok(folder.list()?.iter().filter_map(|file| read_one(folder, prefix, file)).collect())
}

/// Blocks.
pub fn check_papers(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let Some(folder) = data.existing_folder(FOLDER)? else { return Ok(Vec::new()) };
    let is_damaged = |file: &String| {
        !file.ends_with(".draft")
            && ["", WAITING].iter().all(|prefix| read_one(&*folder, prefix, file).is_none())
    };
    let damage = |file| Damage::in_whole(format!("{FOLDER}/{file}"), "it fails its digest");
    Ok(folder.list()?.into_iter().filter(is_damaged).map(damage).collect())
}

/// For the read-only disk of a node that may never run again.
pub async fn send_papers(data: &dyn Disk, kept: &Kept) -> Result<(), HistoryError> {
    let read = |prefix| {
        let copies = data.folder(FOLDER).and_then(|folder| read_all(&*folder, prefix));
        let warn = |error: &_| tracing::warn!("cannot read data/{FOLDER}: {error}");
        copies.inspect_err(warn).unwrap_or_default()
    };
    for copy in read("") {
        kept.store.put_document(copy.kind, copy.number, copy.bytes).await?;
    }
    // As its next start would have.
    for copy in read(WAITING) {
        kept.store.put_edition(copy.kind, kept.last_batch().await?, copy.bytes).await?;
    }
    Ok(())
}

impl Copies {
    pub fn new(host: Host, history: History) -> Self {
        Self { host, history }
    }

    pub async fn waiting(&self) -> Vec<Paper> {
        let copies = self.on_disk(|folder| read_all(folder, WAITING)).await.into_iter();
        copies.map(|Sheet { kind, bytes, .. }| Paper { kind, last_batch: None, bytes }).collect()
    }

    /// Puts it in line, unless it is there.
    pub async fn add(&self, paper: &Paper) {
        let paper = paper.clone();
        let add = move |folder: &dyn Disk| {
            let waiting = read_all(folder, WAITING)?;
            if !KINDS.contains(&paper.kind) || waiting.iter().any(|copy| copy.is_of(&paper)) {
                return Ok(());
            }
            let number = waiting.iter().map(|copy| copy.number + 1).max().unwrap_or_default();
            let copy = Sheet { kind: paper.kind, number, bytes: paper.bytes };
            folder.replace(&copy.file(WAITING), &copy.bytes)
        };
        self.on_disk(add).await;
    }

    /// Gives the copy of one that has been stored its object's name.
    pub async fn file(&self, paper: &Paper) -> Result<(), HistoryError> {
        let (paper, (_, stored)) = (paper.clone(), self.stored().await?);
        let file = move |folder: &dyn Disk| {
            for copy in read_all(folder, WAITING)?.into_iter().filter(|copy| copy.is_of(&paper)) {
                let under = |number| Sheet { number, bytes: copy.bytes.clone(), ..copy };
                let mut named = stored.iter().filter_map(|name| name.batch().map(under));
                // If the listing lags, the next start does this.
                if let Some(named) = named.rfind(|it| stored.contains(&it.name())) {
                    folder.rename(&copy.file(WAITING), &named.file(""))?;
                    folder.sync()?;
                }
            }
            Ok(())
        };
        self.on_disk(file).await;
        Ok(())
    }

    /// Writes each file again that the store once had, and now lacks.
    pub async fn refill_store(&self) -> Result<(), HistoryError> {
        let copies = self.on_disk(|folder| read_all(folder, "")).await;
        let (kept, stored) = self.stored().await?;
        for copy in copies.into_iter().filter(|copy| !stored.contains(&copy.name())) {
            kept.store.put_document(copy.kind, copy.number, copy.bytes.clone()).await?;
            tracing::warn!("{} has been written again from this node's copy", copy.name());
        }
        Ok(())
    }

    async fn stored(&self) -> Result<(Kept, Vec<Name>), HistoryError> {
        let kept = self.history.current().await?;
        let names = try_join_all(KINDS.map(|kind| kept.store.document_names(kind, None))).await?;
        Ok((kept, names.concat()))
    }

    /// A disk that fails must not keep a file from the store.
    async fn on_disk<T: Default + Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> T {
        let disk = self.host.disk.clone();
        let done = self.host.workers.run(Lane::Disk, move || job(&*disk.folder(FOLDER)?)).await;
        done.inspect_err(|error| tracing::warn!("cannot use data/{FOLDER}: {error}"))
            .unwrap_or_default()
    }
}
