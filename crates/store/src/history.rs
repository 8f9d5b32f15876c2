//! The way in to a ledger's history, and the chain of its policy's editions.
//!
//! A command takes effect when the next edition is created, which only one writer can do. So the
//! policy needs no log, and it is copied, restored or put back only together with what it governs.
//!
//! An edition is a line of JSON and a line with its SHA-256. Nothing else could make it again, so it
//! is written twice.

mod discerning;
mod leftover;
mod mending;
mod promises;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, Patient, Search, StoreError, StoreErrorKind};
use rootbook_protocol::{Digest, LedgerId, Slicing};
use serde::{Deserialize, Serialize};

use self::discerning::Discerning;
pub use self::promises::Promised;
use crate::error::HistoryError;
use crate::names::{COPIES, Layer, Life, Name};
use crate::reserve::{Reserve, Spending};
use crate::retention::{Command, Policy, Refusal};
use crate::spacing::Spacing;
use crate::store::{HistoryStore, any_copy};

const VERSION: u32 = 1;
/// It keeps out the releases that would take the store for a usual one.
const VERSION_WITH_SPACING: u32 = 2;
const LATER_RELEASE: &str = "a later release wrote it";
const LISTED_AT_ONCE: usize = 1000;

/// Cheap to clone. Making one asks the store nothing.
#[derive(Clone)]
pub struct History {
    objects: Arc<dyn Objects>,
    ledger: LedgerId,
    known: Arc<Mutex<Option<Kept>>>,
    promises: Arc<tokio::sync::Mutex<Promises>>,
    pub(crate) reserve: Option<Arc<Reserve>>,
    /// See [`leftover`].
    leftover: Option<Kept>,
}

/// A store that is known to be this ledger's, and what it keeps.
#[derive(Clone)]
pub struct Kept {
    pub store: Arc<HistoryStore>,
    pub policy: Arc<Policy>,
    pub edition: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Edition {
    version: u32,
    ledger: LedgerId,
    slicing: Slicing,
    #[serde(default, skip_serializing_if = "Spacing::is_usual")]
    spacing: Spacing,
    number: u64,
    /// What led here from the edition before.
    command: Option<Command>,
    policy: Policy,
}

/// See [`promises`].
#[derive(Default)]
struct Promises {
    has_read_file: bool,
    noted: Option<Edition>,
    is_unsaved: bool,
    /// What the disk has.
    saved: Option<Policy>,
    /// The newest edition that is known to follow from the noted one.
    upheld: Option<Kept>,
}

/// When a command gets an edition.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writing {
    IfChanged,
    Always,
}

impl Kept {
    /// False if the history was [forgotten](History::forget) between the two.
    pub fn is_of_one_chain_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.store, &other.store)
    }
}

fn version_for(spacing: Spacing) -> u32 {
    if spacing.is_usual() { VERSION } else { VERSION_WITH_SPACING }
}

impl Edition {
    fn new(
        ledger: LedgerId,
        slicing: Slicing,
        number: u64,
        command: Option<Command>,
        policy: Policy,
    ) -> Self {
        let spacing = Spacing::current();
        Self { version: version_for(spacing), ledger, slicing, spacing, number, command, policy }
    }

    fn encode(&self) -> Bytes {
        let line = serde_json::to_string(self).expect("its keys are numbers and names");
        format!("{line}\n{}\n", Digest::of(line.as_bytes())).into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, &'static str> {
        let lines = str::from_utf8(bytes).ok().and_then(|text| text.trim_end().split_once('\n'));
        let (line, _) = lines
            .filter(|(line, digest)| digest.parse().ok() == Some(Digest::of(line.as_bytes())))
            .ok_or("it fails its digest")?;
        let edition = serde_json::from_str::<Self>(line).ok();
        edition
            .filter(|it| it.version == version_for(it.spacing) && it.policy.is_well_formed())
            .ok_or(LATER_RELEASE)
    }
}

impl History {
    pub fn new(objects: Arc<dyn Objects>, ledger: LedgerId) -> Self {
        let objects = Arc::new(Discerning::new(objects));
        Self {
            objects,
            ledger,
            known: Arc::default(),
            promises: Arc::default(),
            reserve: None,
            leftover: None,
        }
    }

    /// For a process that fills the store and runs a keeper, which then holds room back in it.
    pub fn with_reserve(objects: Arc<dyn Objects>, ledger: LedgerId) -> Self {
        let reserve = Arc::new(Reserve::new(objects));
        Self { reserve: Some(reserve.clone()), ..Self::new(reserve, ledger) }
    }

    /// To be held through a step that may lead to room in a full store.
    pub fn spending(&self) -> Spending {
        Spending::of(self.reserve.as_deref())
    }

    /// The same history, through a store that is [waited for](Patient).
    pub fn patient(&self) -> Self {
        let patient = Self::new(Arc::new(Patient(self.objects.clone())), self.ledger);
        Self { leftover: self.leftover.clone(), ..patient }
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn objects(&self) -> &Arc<dyn Objects> {
        &self.objects
    }

    /// For writing what must be there before the history is [founded](Self::found).
    pub fn unfounded(&self, slicing: Slicing) -> HistoryStore {
        HistoryStore::new(self.objects.clone(), self.ledger, slicing)
    }

    /// The last step in filling a store. If it has a policy already, that one stands.
    pub async fn found(&self, slicing: Slicing, policy: Policy) -> Result<Kept, HistoryError> {
        let first = Edition::new(self.ledger, slicing, 0, None, policy);
        match &self.leftover {
            Some(leftover) => self.found_after(leftover, first).await?,
            None => _ = self.offer(&first).await?,
        }
        self.current().await
    }

    /// What the last call found. A batch that it does not keep is gone, unless a restore brings it back.
    pub fn last_known(&self) -> Option<Kept> {
        self.known.lock().clone()
    }

    /// In one read or none, given an edition that is known to exist. There may be later ones.
    pub async fn at_least(&self, edition: u64) -> Result<Kept, HistoryError> {
        match self.last_known() {
            Some(kept) if kept.edition >= edition => Ok(kept),
            _ => Ok(self.learn(self.edition(edition).await?)),
        }
    }

    /// Takes a store that was put back as it now is, in every clone.
    pub fn forget(&self) {
        *self.known.lock() = None;
    }

    /// Asks the store. The answer has every command that took effect before the call.
    ///
    /// The call that finds the store put back fails, and [forgets](Self::forget).
    pub async fn current(&self) -> Result<Kept, HistoryError> {
        let known = self.last_known();
        let found = self.newest_from(known.as_ref().map_or(0, |it| it.edition)).await;
        let newest = match (found, known) {
            (Ok(found), Some(known))
                if found.number > known.edition
                    || (found.number == known.edition && found.policy == *known.policy) =>
            {
                found
            }
            (Ok(_), Some(known)) => {
                self.newest_listed_after(known.edition).await?.ok_or_else(|| {
                    self.known.lock().take_if(|now| now.is_of_one_chain_with(&known));
                    HistoryError::Missing(Name::Policy(known.edition))
                })?
            }
            (Ok(found), None) => self.newest_listed_after(found.number).await?.unwrap_or(found),
            (Err(HistoryError::Unfounded), known) => self
                .newest_listed_after(known.map_or(0, |it| it.edition))
                .await?
                .ok_or(HistoryError::Unfounded)?,
            (Err(failure), _) => return Err(failure),
        };
        if self.leftover.as_ref().is_some_and(|it| it.edition == newest.number) {
            return Err(HistoryError::Unfounded);
        }
        Ok(self.learn(newest))
    }

    /// After an error the command may still take effect. Repeating one does no harm.
    pub async fn change(&self, command: &Command) -> Result<Result<Kept, Refusal>, HistoryError> {
        loop {
            if let Some(answer) = self.change_after(&self.current().await?, command).await? {
                return Ok(answer);
            }
        }
    }

    /// For a command whose sender had seen the edition `seen`. A node that was paused may pass it on
    /// long after another did, and must not undo what the operator has asked for since.
    /// So even a command that changes nothing gets an edition, which shuts out earlier ones.
    pub async fn change_since(
        &self,
        mut seen: u64,
        command: &Command,
    ) -> Result<Result<Kept, Refusal>, HistoryError> {
        let mut has_edition = false;
        loop {
            let kept = self.current().await?;
            while seen < kept.edition {
                seen += 1;
                let later = self.edition(seen).await?.command;
                has_edition |= later.as_ref() == Some(command);
                if later.is_some_and(|later| command.undoes(&later) || later.undoes(command)) {
                    return Ok(Err(Refusal::Overtaken));
                }
            }
            let writing = if has_edition { Writing::IfChanged } else { Writing::Always };
            if has_edition {
                // Its writer may have stopped before the second copy.
                self.check_edition(kept.edition, true).await?;
            }
            if let Some(answer) = self.write_after(&kept, command, writing).await? {
                return Ok(answer);
            }
        }
    }

    /// Ends each hold in a gap that has no snapshot. Its batch is gone, and the floor could never pass it.
    pub async fn release_lost_holds(&self) -> Result<Kept, HistoryError> {
        'editions: loop {
            let kept = self.current().await?;
            for batch in kept.policy.lone_holds() {
                let snapshot = Name::Manifest(Layer::Snapshot(Life::Lasting, batch));
                if batch > kept.policy.floor() && !kept.store.has(snapshot).await? {
                    if self.change_after(&kept, &Command::Release(batch)).await?.is_some() {
                        tracing::warn!("batch {batch} is lost in a gap, so its pin is ended");
                    }
                    continue 'editions;
                }
            }
            return Ok(kept);
        }
    }

    /// `None` if another edition follows `kept`.
    pub(crate) async fn change_after(
        &self,
        kept: &Kept,
        command: &Command,
    ) -> Result<Option<Result<Kept, Refusal>>, HistoryError> {
        self.write_after(kept, command, Writing::IfChanged).await
    }

    async fn write_after(
        &self,
        kept: &Kept,
        command: &Command,
        writing: Writing,
    ) -> Result<Option<Result<Kept, Refusal>>, HistoryError> {
        // A new edition in the place of a lost one would undo the holds that came after that.
        if let Some(later) = self.newest_listed_after(kept.edition).await? {
            self.learn(later);
            return Ok(None);
        }
        let mut policy = Policy::clone(&kept.policy);
        if let Err(refusal) = policy.apply(command) {
            return Ok(Some(Err(refusal)));
        } else if policy == *kept.policy && writing == Writing::IfChanged {
            return Ok(Some(Ok(kept.clone())));
        }
        let changes_runs = matches!(command, Command::Regain { .. } | Command::NewRun { .. });
        let command = Some(command.clone());
        let mut next =
            Edition::new(self.ledger, kept.store.slicing, kept.edition + 1, command, policy);
        if !self.offer(&next).await? {
            return Ok(None);
        }
        // A stand-in for the newest edition lacks its command, and nobody could repeat one of these.
        if changes_runs {
            let again = Edition { number: next.number + 1, command: None, ..next.clone() };
            if self.offer(&again).await? {
                next = again;
            }
        }
        Ok(Some(Ok(self.learn(next))))
    }

    /// With `mend`, an edition that has only one sound copy gets another.
    pub(crate) async fn check_edition(&self, number: u64, mend: bool) -> Result<(), HistoryError> {
        let bytes = self.edition(number).await?.encode();
        if !mend {
            return Ok(());
        }
        let mut sound = 0;
        let mut free = Vec::new();
        for copy in 0..COPIES {
            let name = Name::Policy(number).of_copy(copy);
            match self.objects.read(&name).await {
                Ok(Some(found)) => sound += u8::from(found == bytes),
                Ok(None) => free.push(name),
                Err(error) if error.kind == StoreErrorKind::Unreadable => {}
                Err(error) => return Err(error.into()),
            }
        }
        if let Some(name) = free.first().filter(|_| sound < 2)
            // Or the name is free because the store was emptied or put back meanwhile.
            && self.edition(number).await?.encode() == bytes
        {
            let _or_by_another_scrub = self.objects.create(name, bytes).await?;
        }
        Ok(())
    }

    /// False if the number is taken.
    async fn offer(&self, edition: &Edition) -> Result<bool, HistoryError> {
        let name = Name::Policy(edition.number);
        let bytes = edition.encode();
        if self.objects.create(&name.of_copy(0), bytes.clone()).await? == Creation::Taken {
            return Ok(false);
        }
        let _taken_by_a_scrub = self.objects.create(&name.of_copy(1), bytes).await?;
        Ok(true)
    }

    async fn newest_from(&self, hint: u64) -> Result<Edition, HistoryError> {
        let mut search = Search::near(hint);
        let mut newest = Err(HistoryError::Unfounded);
        while let Some(number) = search.question() {
            match self.edition(number).await {
                Err(HistoryError::Missing(_)) => search.learn(number, false),
                Err(failure) if !failure.calls_for_another_copy() => return Err(failure),
                // Only the newest need be sound.
                found => {
                    search.learn(number, true);
                    newest = found;
                }
            }
        }
        newest
    }

    async fn edition(&self, number: u64) -> Result<Edition, HistoryError> {
        let name = Name::Policy(number);
        let edition = any_copy(0, |copy| async move {
            let found = self.objects.read(&name.of_copy(copy)).await?;
            let edition = Edition::decode(&found.ok_or(HistoryError::Missing(name))?);
            match edition.map_err(|problem| HistoryError::damaged(name, problem))? {
                edition if edition.number == number => Ok(edition),
                _ => Err(HistoryError::damaged(name, "it is another edition")),
            }
        });
        let edition = edition.await?;
        if edition.ledger != self.ledger {
            return Err(HistoryError::OtherLedger);
        } else if edition.spacing != Spacing::current() {
            let problem = format!(
                "its blocks have other spans: set {}={}",
                Spacing::VARIABLE,
                edition.spacing
            );
            return Err(StoreError::new(StoreErrorKind::Misconfigured, problem).into());
        }
        Ok(edition)
    }

    pub(crate) async fn policy_of(&self, edition: u64) -> Result<Policy, HistoryError> {
        Ok(self.edition(edition).await?.policy)
    }

    pub(crate) async fn copy_edition(
        &self,
        number: u64,
        to: &HistoryStore,
    ) -> Result<(), HistoryError> {
        let name = Name::Policy(number);
        let bytes = self.edition(number).await?.encode();
        to.put(name, bytes.clone()).await?;
        let _there_already = to.objects.create(&name.of_copy(1), bytes).await?;
        Ok(())
    }

    /// A search takes a lost edition for the end of the chain. A listing sees past it.
    async fn newest_listed_after(&self, mut number: u64) -> Result<Option<Edition>, HistoryError> {
        let mut newest = None;
        while let Some(later) = self.listed_after(number).await? {
            number = newest.insert(self.newest_from(later).await?).number;
            if number < later {
                return Err(HistoryError::Missing(Name::Policy(later)));
            }
        }
        Ok(newest)
    }

    async fn listed_after(&self, number: u64) -> Result<Option<u64>, HistoryError> {
        let name = Name::Policy(number);
        let after = name.to_string();
        let listed = self.objects.list(name.folder(), Some(&after), LISTED_AT_ONCE).await?;
        let later = listed.iter().filter_map(|text| match Name::parse(text)? {
            Name::Policy(listed) if listed > number => Some(listed),
            _ => None,
        });
        Ok(later.max())
    }

    fn learn(&self, edition: Edition) -> Kept {
        let mut known = self.known.lock();
        let store = match &*known {
            Some(kept) if kept.edition >= edition.number => return kept.clone(),
            Some(kept) => kept.store.clone(),
            None => Arc::new(self.unfounded(edition.slicing)),
        };
        let policy = Arc::new(edition.policy);
        known.insert(Kept { store, policy, edition: edition.number }).clone()
    }
}
