//! What a backup remembers beside its store's editions, and by that alone decides what it removes.
//!
//! Each note is an object whose name says all. Runs may overlap, or be paused for any time, so none
//! relies on a lock. A run writes its notes before the editions that call for them, reads all notes
//! after that, and sweeps only by the edition that it brought. See `journal/what-a-backup-keeps.md`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use rootbook_protocol::BatchNumber;

use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::Name;
use crate::retention::{Policy, Term};

const FOLDERS: [&str; 4] = ["swept/", "spared/", "unpinned/", "owed/"];
const NO_END: &str = "endless";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Note {
    /// Nothing has been removed that this edition keeps, unless a later one has such a note too.
    Swept(Stage),
    /// A later edition lets go of batches early, so nothing is removed until the operator says so.
    Spared(Stage),
    /// Likewise for one batch, whose hold a later edition has ended or shortened. It counts
    /// whenever the newest edition has no hold of its own on that batch.
    Unpinned(BatchNumber),
    /// The hold that it had until a later edition replaced that with a shorter one. It counts
    /// while the newest edition's hold ends earlier.
    Shortened(BatchNumber, Option<Term>),
    /// An edition relies on it, and the source could not give it.
    Owed(Name),
}

/// An edition, and how far blocks reached under it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stage {
    pub edition: u64,
    pub packed: BatchNumber,
}

pub(super) struct Notes<'a> {
    pub backup: &'a History,
    all: Vec<Note>,
}

impl Note {
    fn name(self) -> String {
        match self {
            Self::Swept(Stage { edition, packed }) => format!("swept/{edition}-{packed}"),
            Self::Spared(Stage { edition, packed }) => format!("spared/{edition}-{packed}"),
            Self::Unpinned(batch) => format!("unpinned/{batch}"),
            Self::Shortened(batch, None) => format!("unpinned/{batch}-{NO_END}"),
            Self::Shortened(batch, Some(Term { until_ms, for_ms })) => {
                format!("unpinned/{batch}-{until_ms}-{for_ms}")
            }
            Self::Owed(name) => format!("owed/{name}"),
        }
    }

    fn parse(name: &str) -> Option<Self> {
        let (folder, rest) = name.split_once('/')?;
        let stage = || {
            let (edition, packed) = rest.split_once('-')?;
            Some(Stage { edition: edition.parse().ok()?, packed: packed.parse().ok()? })
        };
        match folder {
            "swept" => stage().map(Self::Swept),
            "spared" => stage().map(Self::Spared),
            "unpinned" => match Vec::from_iter(rest.split('-'))[..] {
                [batch] => batch.parse().ok().map(Self::Unpinned),
                [batch, NO_END] => Some(Self::Shortened(batch.parse().ok()?, None)),
                [batch, until_ms, for_ms] => {
                    let term =
                        Term { until_ms: until_ms.parse().ok()?, for_ms: for_ms.parse().ok()? };
                    Some(Self::Shortened(batch.parse().ok()?, Some(term)))
                }
                _ => None,
            },
            "owed" => Name::parse(rest).map(Self::Owed),
            _ => None,
        }
    }

    /// For a person who comes across it.
    fn text(self) -> &'static str {
        match self {
            Self::Swept(_) => "This backup has all that this edition of the policy keeps.\n",
            Self::Spared(_) => "This backup keeps more than its store.\n",
            Self::Unpinned(_) => "This backup keeps a batch that was unpinned.\n",
            Self::Shortened(..) => "This backup keeps a pin that was replaced by a shorter one.\n",
            Self::Owed(_) => "The store could not give this object.\n",
        }
    }
}

impl<'a> Notes<'a> {
    pub async fn of(backup: &'a History) -> Result<Self, HistoryError> {
        let mut notes = Self { backup, all: Vec::new() };
        notes.read_again().await.map(|()| notes)
    }

    /// Only adds, since a listing may lag behind this run's own writes.
    pub async fn read_again(&mut self) -> Result<(), HistoryError> {
        let listings = FOLDERS.map(|folder| self.backup.objects().list(folder, None, usize::MAX));
        let mut names = BTreeSet::from_iter(try_join_all(listings).await?.concat());
        names.extend(self.all.iter().map(|note| note.name()));
        self.all = names.iter().filter_map(|name| Note::parse(name)).collect();
        Ok(())
    }

    pub async fn add(&mut self, note: Note) -> Result<(), HistoryError> {
        // Also if it is listed, since its writer may have been killed before it was durable.
        let text = Bytes::from_static(note.text().as_bytes());
        let _or_by_another_run = self.backup.objects().create(&note.name(), text).await?;
        if !self.all.contains(&note) {
            self.all.push(note);
        }
        Ok(())
    }

    pub async fn remove(&mut self, note: Note) -> Result<(), HistoryError> {
        self.backup.objects().remove(&note.name()).await?;
        self.all.retain(|other| *other != note);
        Ok(())
    }

    /// To be called before anything that only earlier editions keep is removed.
    pub async fn move_on_to(&mut self, stage: Stage) -> Result<(), HistoryError> {
        let stage = self.swept().find(|known| known.edition == stage.edition).unwrap_or(stage);
        self.add(Note::Swept(stage)).await?;
        for earlier in BTreeSet::from_iter(self.swept().filter(|earlier| *earlier < stage)) {
            // A bucket's lock may keep it for now, and only the newest counts.
            if self.remove(Note::Swept(earlier)).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// The oldest edition whose objects are all still there.
    ///
    /// A paused run may spare an edition that another has rightly swept past, so a `Spared` note
    /// tells only in a backup that has no `Swept` one.
    pub fn oldest_whole(&self) -> Option<Stage> {
        self.swept().max().or_else(|| self.spared().min())
    }

    /// Those that stand until the operator has spoken.
    pub fn doubts(&self) -> Vec<Note> {
        let is_doubt =
            |note: &Note| matches!(note, Note::Spared(_) | Note::Unpinned(_) | Note::Shortened(..));
        self.all.iter().copied().filter(is_doubt).collect()
    }

    pub fn is_spared(&self) -> bool {
        self.spared().next().is_some()
    }

    /// Whether the backup needs more than `kept` keeps, apart from unpinned batches. What an earlier
    /// edition kept may have the same history as an object that is owed.
    pub async fn keep_more_than(&self, kept: &Kept) -> Result<bool, HistoryError> {
        for name in self.owed() {
            let holds_batches = matches!(name, Name::Manifest(_) | Name::Fronts(_));
            if holds_batches && kept.policy.keeps(name) && !kept.store.has(name).await? {
                return Ok(true);
            }
        }
        Ok(self.is_spared())
    }

    pub fn unpinned(&self) -> BTreeSet<BatchNumber> {
        self.pick(|note| if let Note::Unpinned(batch) = note { Some(batch) } else { None })
            .collect()
    }

    /// The holds that `policy` has only until an earlier date.
    pub fn shortened_in(&self, policy: &Policy) -> Vec<(BatchNumber, Option<Term>)> {
        let dates = BTreeMap::from_iter(policy.hold_dates());
        let is_shortened = |(batch, term): &(BatchNumber, Option<Term>)| {
            dates.get(batch).is_some_and(|&date| date < Term::date_of(*term))
        };
        let noted = self.pick(|note| match note {
            Note::Shortened(batch, term) => Some((batch, term)),
            _ => None,
        });
        noted.filter(is_shortened).collect()
    }

    /// The backup may have got them since.
    pub fn owed(&self) -> Vec<Name> {
        self.pick(|note| if let Note::Owed(name) = note { Some(name) } else { None }).collect()
    }

    fn swept(&self) -> impl Iterator<Item = Stage> {
        self.pick(|note| if let Note::Swept(stage) = note { Some(stage) } else { None })
    }

    fn spared(&self) -> impl Iterator<Item = Stage> {
        self.pick(|note| if let Note::Spared(stage) = note { Some(stage) } else { None })
    }

    fn pick<T>(&self, content: fn(Note) -> Option<T>) -> impl Iterator<Item = T> {
        self.all.iter().copied().filter_map(content)
    }
}
