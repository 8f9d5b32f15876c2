//! A ledger node's own copy of the pins and the retention, for a store that goes back to before them.
//!
//! `data/promised` is the last edition that may have changed either. While the store's chain has that edition,
//! every later change is a command's or time's. If it lacks it, what that edition kept is asked for again.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use rootbook_io::{Damage, Disk, Host, Lane, Retry};
use rootbook_protocol::BatchNumber;
use tokio::sync::OwnedMutexGuard;

use super::{Edition, History, Kept, Promises};
use crate::error::HistoryError;
use crate::names::Name;
use crate::retention::{Command, Policy, Term};

const FILE: &str = "promised";
/// The same again.
const SPARE: &str = "promised.spare";
/// Both files end in this many line breaks, which is room for some 200 more pins.
const PADDING_BYTES: usize = 16 << 10;
const READING_PATIENCE: Duration = Duration::from_secs(5);

impl Policy {
    fn promises(&self) -> (u64, Vec<(BatchNumber, u64)>, &BTreeSet<BatchNumber>) {
        (self.keep_ms(), self.hold_dates().collect(), self.served())
    }

    /// The first command that `older` needs, and takes, to keep all that this one does.
    pub(super) fn next_owed_to(&self, older: &Self) -> Option<Command> {
        if older.keep_ms() < self.keep_ms() {
            return Some(Command::Keep { ms: self.keep_ms() });
        }
        self.holds_longer_than(older)
            .map(|(batch, term)| Command::Hold { batch, term })
            .chain(self.served().difference(older.served()).copied().map(Command::Serve))
            .find(|command| older.clone().apply(command).is_ok())
    }
}

/// What a stopped ledger node's disk knows.
pub struct Promised(Edition);

impl Promised {
    /// `None` if the file is missing or damaged. Blocks.
    pub fn read(data: &dyn Disk) -> io::Result<Option<Self>> {
        for name in [FILE, SPARE] {
            if let Some(Ok(edition)) = data.read(name)?.map(|bytes| Edition::decode(&bytes)) {
                return Ok(Some(Self(edition)));
            }
        }
        Ok(None)
    }

    /// Blocks.
    pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
        let mut found = Vec::new();
        for name in [FILE, SPARE] {
            let problem = data.read(name)?.and_then(|bytes| Edition::decode(&bytes).err());
            found.extend(problem.map(|problem| Damage::in_whole(name, problem)));
        }
        Ok(found)
    }

    pub fn to_text(&self) -> String {
        String::from_utf8(self.0.encode().into()).expect("an edition is JSON and hex")
    }

    pub fn from_text(text: &str) -> Option<Self> {
        Edition::decode(text.as_bytes()).ok().map(Self)
    }
}

/// On a full disk it writes over both files in turn, so that one is whole after any crash. Blocks.
fn save(data: &dyn Disk, edition: &[u8]) -> io::Result<()> {
    let padded = |length: usize| {
        let mut bytes = edition.to_vec();
        bytes.resize(length.max(edition.len()), b'\n');
        bytes
    };
    let roomy = padded(edition.len() + PADDING_BYTES);
    for name in [SPARE, FILE] {
        if let Err(error) = data.replace(name, &roomy) {
            let file = data.open(name).map_err(|_| error)?;
            file.write_at(0, &padded(file.size()? as usize))?;
            file.sync()?;
            data.sync()?;
        }
    }
    Ok(())
}

/// A full disk must stop no command, since a shorter retention may be the way to room.
async fn note(mut promises: OwnedMutexGuard<Promises>, host: &Host, kept: &Kept) {
    let upheld = promises.upheld.as_ref().filter(|it| it.is_of_one_chain_with(kept));
    let still_serves = |noted: &Edition| {
        // An edition that this node never saw may lack a pin, and the store may go back to it.
        let has_seen_all = kept.edition <= upheld.map_or(noted.number, |it| it.edition) + 1;
        has_seen_all && noted.policy.promises() == kept.policy.promises()
    };
    if !promises.noted.as_ref().is_some_and(still_serves) {
        promises.is_unsaved = true;
        let policy = Policy::clone(&kept.policy);
        promises.noted =
            Some(Edition::new(kept.store.ledger, kept.store.slicing, kept.edition, None, policy));
    }
    promises.upheld = Some(kept.clone());
    let Some(noted) = promises.noted.as_ref().filter(|_| promises.is_unsaved) else { return };
    let (disk, bytes, policy) = (host.disk.clone(), noted.encode(), noted.policy.clone());
    // The job takes the lock along, since it goes on if its caller is dropped.
    let job = move || match save(&*disk, &bytes) {
        Ok(()) => (promises.is_unsaved, promises.saved) = (false, Some(policy)),
        Err(error) => tracing::warn!("cannot keep a copy of the pins: {error}"),
    };
    host.workers.run(Lane::Disk, job).await;
}

impl History {
    /// The [current](Self::current) policy, once it has every pin and retention that `host` knew of.
    pub async fn upheld(&self, host: &Host) -> Result<Kept, HistoryError> {
        // Before the lock, so that callers wait for a silent store side by side.
        let mut kept = self.current().await?;
        let mut promises = self.promises.clone().lock_owned().await;
        if !promises.has_read_file {
            promises.noted = self.noted_by(host).await;
            promises.saved = promises.noted.as_ref().map(|it| it.policy.clone());
            promises.has_read_file = true;
        }
        let is_no_older = |it: &Kept| it.is_of_one_chain_with(&kept) && it.edition >= kept.edition;
        if let Some(upheld) = promises.upheld.clone().filter(is_no_older) {
            kept = upheld;
        } else if let Some(noted) = &promises.noted
            && !self.has_had(noted).await?
        {
            kept = self.give_again(&[&noted.policy]).await?;
            promises.noted = None;
        }
        note(promises, host, &kept).await;
        Ok(kept)
    }

    /// A file that is damaged, or keeps failing, is as good as lost.
    async fn noted_by(&self, host: &Host) -> Option<Edition> {
        let read = || {
            let disk = host.disk.clone();
            host.workers.run(Lane::Disk, move || Promised::read(&*disk))
        };
        let found = Retry::every(READING_PATIENCE / 10).within(READING_PATIENCE).run(read).await;
        found.ok()?.map(|it| it.0).filter(|it| it.ledger == self.ledger)
    }

    /// Gives the store what it lacks of stopped disks, which may be replaced before they run again.
    /// Returns the holds that it cannot take, since their batches are lost.
    pub async fn uphold(
        &self,
        disks: &[Promised],
    ) -> Result<Vec<(BatchNumber, Option<Term>)>, HistoryError> {
        let mut forgotten = Vec::new();
        for Promised(noted) in disks.iter().filter(|it| it.0.ledger == self.ledger) {
            forgotten.extend((!self.has_had(noted).await?).then_some(&noted.policy));
        }
        if forgotten.is_empty() {
            return Ok(Vec::new());
        }
        let kept = self.give_again(&forgotten).await?;
        Ok(forgotten.iter().flat_map(|it| it.holds_cut_short_by(&kept.policy)).collect())
    }

    async fn give_again(&self, noted: &[&Policy]) -> Result<Kept, HistoryError> {
        loop {
            let kept = self.current().await?;
            let Some(command) = noted.iter().find_map(|it| it.next_owed_to(&kept.policy)) else {
                let lost = noted.iter().flat_map(|it| it.holds_lost_early_to(&kept.policy));
                for batch in BTreeSet::from_iter(lost) {
                    tracing::warn!(
                        "batch {batch} is lost, so its pin is ended, unless a backup brings it back"
                    );
                }
                return Ok(kept);
            };
            if self.change_after(&kept, &command).await?.is_some() {
                tracing::warn!(?command, "the store had forgotten a command, and has it again");
            }
        }
    }

    /// Whether the copy on disk keeps all that `policy` does.
    pub async fn has_saved(&self, policy: &Policy) -> bool {
        let promises = self.promises.lock().await;
        let saved = promises.saved.as_ref().filter(|_| !promises.is_unsaved);
        saved.is_some_and(|saved| policy.next_owed_to(saved).is_none())
    }

    /// Whether its retention, at least, is as long.
    pub async fn has_saved_retention(&self, policy: &Policy) -> bool {
        let promises = self.promises.lock().await;
        promises.saved.as_ref().is_some_and(|saved| saved.keep_ms() >= policy.keep_ms())
    }

    /// For the answer to a command that followed [`Self::upheld`], before it is confirmed.
    pub async fn promise(&self, host: &Host, kept: &Kept) -> Result<(), HistoryError> {
        let promises = self.promises.clone().lock_owned().await;
        let upheld = promises.upheld.as_ref().filter(|it| it.is_of_one_chain_with(kept));
        if upheld.ok_or(HistoryError::Missing(Name::Policy(kept.edition)))?.edition < kept.edition {
            note(promises, host, kept).await;
        }
        Ok(())
    }

    /// An edition that is there but harmed is no sign of a store that went back.
    async fn has_had(&self, noted: &Edition) -> Result<bool, HistoryError> {
        match self.policy_of(noted.number).await {
            Err(HistoryError::Missing(_)) => Ok(false),
            Err(failure) if failure.calls_for_another_copy() => Ok(true),
            found => Ok(found? == noted.policy),
        }
    }
}
