//! The way on when an edition that is needed has no sound copy. Nothing may sweep meanwhile.

use std::collections::BTreeSet;

use rootbook_protocol::BatchNumber;

use super::{Edition, History, LATER_RELEASE};
use crate::error::{HistoryError, is_sound};
use crate::names::{COPIES, Layer, Life, Name};
use crate::retention::{Command, Policy};
use crate::spans::Level;
use crate::store::HistoryStore;

impl History {
    /// If the newest edition is damaged, gives it the backup's copy, or else a stand-in that lacks
    /// only its command. Says whether it was damaged.
    pub async fn mend_policy(&self, backup: Option<&Self>) -> Result<bool, HistoryError> {
        let damaged = match self.current().await {
            Err(HistoryError::Damaged { name: Name::Policy(number), .. }) => Some(number),
            Ok(_) | Err(HistoryError::Unfounded) => None,
            Err(failure) => return Err(failure),
        };
        let Some(number) = damaged else { return Ok(false) };
        let name = Name::Policy(number);
        for copy in 0..COPIES {
            let found = self.objects.read(&name.of_copy(copy)).await?;
            if found.is_some_and(|bytes| matches!(Edition::decode(&bytes), Err(LATER_RELEASE))) {
                return Err(HistoryError::damaged(name, LATER_RELEASE));
            }
        }
        let edition = match backup {
            Some(backup) if self.leads_to(backup, number).await? => backup.edition(number).await?,
            _ => self.stand_in(number).await?,
        };
        self.unfounded(edition.slicing).put(name, edition.encode()).await.map(|_| true)
    }

    /// Whether the backup has that edition, and agrees with the last sound one before it.
    async fn leads_to(&self, backup: &Self, number: u64) -> Result<bool, HistoryError> {
        if !is_sound(backup.edition(number).await)? {
            return Ok(false);
        }
        for before in (0..number).rev() {
            let own = self.policy_of(before).await;
            if is_sound(own.clone())? {
                return Ok(own? == backup.policy_of(before).await?);
            }
        }
        Ok(true)
    }

    /// The lost command may have been a hold or a longer retention, so nothing expires until the
    /// operator has spoken.
    async fn stand_in(&self, number: u64) -> Result<Edition, HistoryError> {
        let Some(before) = number.checked_sub(1) else {
            let advice = "no edition is before it. Restore with a backup, or remove its copies and run `rootbook anchor found --lost`";
            return Err(HistoryError::damaged(Name::Policy(number), advice));
        };
        let mut edition = Edition { number, command: None, ..self.edition(before).await? };
        let store = self.unfounded(edition.slicing);
        // Or it was a keeper's, and what it let go has been swept.
        store.redo_floor(&mut edition.policy).await?;
        store.redo_merge(&mut edition.policy).await?;
        tracing::warn!(
            "the last change to the history's policy is lost, so for now nothing expires. Repeat your last `rootbook pin`, and then set `rootbook retention --keep`, which before that change was {}s",
            edition.policy.keep_ms().div_ceil(1000)
        );
        let pause = Command::Keep { ms: Policy::KEEP_ALL_MS };
        edition.policy.apply(&pause).expect("any retention is taken");
        Ok(edition)
    }
}

/// A keeper's step is taken again only if its work is there.
impl HistoryStore {
    async fn redo_floor(&self, policy: &mut Policy) -> Result<(), HistoryError> {
        let Some(due) = policy.due_floor() else { return Ok(()) };
        // Its work may be there because a hold came just in time.
        if !self.is_swept_past(policy).await? {
            return Ok(());
        }
        let folder = Name::Manifest(Layer::Snapshot(Life::Lasting, due)).folder();
        let listed = self.objects.list(folder, None, usize::MAX).await?;
        let batches: BTreeSet<BatchNumber> =
            listed.iter().filter_map(|text| Name::parse(text)?.batch()).collect();
        for &to in batches.range(policy.floor() + 1..=due).rev() {
            if !self.has_lasting_header(to).await? {
                continue;
            }
            let mut snapshots = BTreeSet::new();
            for batch in policy.snapshots_for_floor(to) {
                snapshots.extend(self.has_sound_snapshot(batch).await?.then_some(batch));
            }
            if policy.apply(&Command::RaiseFloor { to, snapshots }).is_ok() {
                break;
            }
        }
        Ok(())
    }

    /// A sweep starts with the oldest in each folder. A hold may spare the floor's snapshot.
    async fn is_swept_past(&self, policy: &Policy) -> Result<bool, HistoryError> {
        let floor = policy.floor();
        let own = Name::Batch(floor + 1);
        let mut oldest = Vec::new();
        oldest.extend((policy.has_delta(floor + 1) && policy.keeps(own)).then_some(own));
        let span = policy.runs()[0].span_of(Level::Small, floor + 1);
        let merged = span.filter(|span| span.last <= policy.merged());
        oldest.extend(merged.map(|span| Name::Fronts(span.first)));
        for name in oldest {
            if !self.has(name).await? {
                return Ok(true);
            }
        }
        Ok(!self.has_sound_snapshot(floor).await?)
    }

    async fn redo_merge(&self, policy: &mut Policy) -> Result<(), HistoryError> {
        let from = policy.merged();
        let to = policy.next_milestone();
        // A block gets its manifest only once it has been read back.
        if self.has(Name::Manifest(Layer::Block(Level::Large, from + 1))).await?
            && self.has_sound_snapshot(to).await?
        {
            policy.apply(&Command::Merged { from, to }).expect("it is the next block");
        }
        Ok(())
    }
}
