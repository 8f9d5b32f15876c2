//! The way on when an edition that is needed has no sound copy. Nothing may sweep meanwhile.

use std::collections::BTreeSet;

use rootbook_protocol::BatchNumber;

use super::{Edition, History, LATER_RELEASE};
use crate::error::{HistoryError, is_sound};
use crate::names::{COPIES, Layer, Life, Name};
use crate::retention::{Command, LATEST_BATCHES, Policy};
use crate::spans::Level;
use crate::store::HistoryStore;

impl History {
    /// If the newest edition is damaged, gives it the backup's copy, or else a stand-in that lacks
    /// only its command. So it does for those just before it. Says whether it was damaged.
    pub async fn mend_policy(&self, backup: Option<&Self>) -> Result<bool, HistoryError> {
        let damaged = match self.current().await {
            Err(HistoryError::Damaged { name: Name::Policy(number), .. }) => Some(number),
            Ok(_) | Err(HistoryError::Unfounded) => None,
            Err(failure) => return Err(failure),
        };
        let Some(newest) = damaged else { return Ok(false) };
        let mut first = newest;
        while first > 0 && !is_sound(self.edition(first - 1).await)? {
            first -= 1;
        }
        let mut copied = None;
        for number in first..=newest {
            self.require_no_later_release(number).await?;
            if let Some(backup) = backup
                && self.leads_to(backup, number).await?
            {
                copied = Some((backup, number));
            }
        }
        if let Some((backup, last)) = copied {
            for number in first..=last {
                match backup.edition(number).await {
                    Err(failure) if failure.is_fault() => {}
                    read => self.put_edition(&read?).await?,
                }
            }
            first = last + 1;
        }
        if first <= newest {
            let mut edition = self.stand_in(first, newest - first + 1).await?;
            for number in first..=newest {
                edition.number = number;
                self.put_edition(&edition).await?;
            }
        }
        Ok(true)
    }

    async fn require_no_later_release(&self, number: u64) -> Result<(), HistoryError> {
        let name = Name::Policy(number);
        for copy in 0..COPIES {
            let found = self.objects.read(&name.of_copy(copy)).await?;
            if found.is_some_and(|bytes| matches!(Edition::decode(&bytes), Err(LATER_RELEASE))) {
                return Err(HistoryError::damaged(name, LATER_RELEASE));
            }
        }
        Ok(())
    }

    async fn put_edition(&self, edition: &Edition) -> Result<(), HistoryError> {
        let name = Name::Policy(edition.number);
        self.unfounded(edition.slicing).put(name, edition.encode()).await.map(drop)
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
    async fn stand_in(&self, number: u64, lost: u64) -> Result<Edition, HistoryError> {
        let Some(before) = number.checked_sub(1) else {
            let advice = "no edition is before it. Restore with a backup, or remove its copies and run `rootbook anchor found --lost`";
            return Err(HistoryError::damaged(Name::Policy(number), advice));
        };
        let mut edition = Edition { number, command: None, ..self.edition(before).await? };
        let store = self.unfounded(edition.slicing);
        // Or it was a keeper's, and what it let go has been swept.
        if lost == 1 {
            store.redo_floor(&mut edition.policy).await?;
            store.redo_merge(&mut edition.policy).await?;
        } else {
            store.redo_steps(&mut edition.policy).await?;
            tracing::warn!(
                "the policy's last {lost} editions are damaged, so repeat as many of your last `rootbook pin` commands"
            );
        }
        tracing::warn!(
            "the last change to the history's policy is lost, so for now nothing expires. Repeat your last `rootbook pin`, and then set `rootbook retention --keep`, which before that change was {}s",
            edition.policy.keep_ms().div_ceil(1000)
        );
        let floor = edition.policy.floor();
        let is_unkept = |batch: &BatchNumber| edition.policy.run_of(*batch).is_none();
        if let Some(first) = store.lasting_snapshots().await?.into_iter().find(is_unkept) {
            tracing::warn!(
                "the store still has batch {first}, and its history now starts at batch {floor}. If a restore had brought that back, run `rootbook restore` with that backup again before you start the ledger"
            );
        }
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
        for &to in self.lasting_snapshots().await?.range(policy.floor() + 1..=due).rev() {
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

    async fn lasting_snapshots(&self) -> Result<BTreeSet<BatchNumber>, HistoryError> {
        let folder = Name::Manifest(Layer::Snapshot(Life::Lasting, BatchNumber::GENESIS)).folder();
        let listed = self.objects.list(folder, None, usize::MAX).await?;
        Ok(listed.iter().filter_map(|text| Name::parse(text)?.batch()).collect())
    }

    /// For several lost editions. The tick that made a rise due may be among them, so the floor goes
    /// to the first batch that the store can still go on from.
    async fn redo_steps(&self, policy: &mut Policy) -> Result<(), HistoryError> {
        while self.redo_merge(policy).await? {}
        let listed = self.lasting_snapshots().await?;
        for &to in listed.range(policy.floor() + 1..) {
            if self.goes_on_from_floor(policy).await? {
                break;
            }
            let mut risen = policy.clone();
            // A snapshot that the sweep has left is a hold's, though its command may be lost.
            let floor = policy.floor();
            let is_known = policy.holds().any(|(batch, _)| batch == floor);
            let hold = Command::Hold { batch: floor, term: None };
            let rise = [
                Command::Keep { ms: 0 },
                Command::Tick { running_ms: policy.running_ms() + 1, stored: to + LATEST_BATCHES },
                Command::RaiseFloor { to, snapshots: listed.clone() },
                Command::Keep { ms: policy.keep_ms() },
            ];
            let mut steps =
                (listed.contains(&floor) && !is_known).then_some(hold).into_iter().chain(rise);
            if steps.all(|command| risen.apply(&command).is_ok()) {
                *policy = risen;
            }
        }
        while self.redo_merge(policy).await? {}
        Ok(())
    }

    async fn goes_on_from_floor(&self, policy: &Policy) -> Result<bool, HistoryError> {
        let floor = policy.floor();
        let has_delta = match policy.runs()[0].span_of(Level::Small, floor + 1) {
            Some(span) if span.last <= policy.merged() => {
                self.has(Name::Fronts(span.first)).await?
            }
            Some(_) => self.has(Name::Batch(floor + 1)).await?,
            None => true,
        };
        Ok(has_delta && self.has(Name::Manifest(Layer::Snapshot(Life::Lasting, floor))).await?)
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

    /// Says whether it did.
    async fn redo_merge(&self, policy: &mut Policy) -> Result<bool, HistoryError> {
        let from = policy.merged();
        let to = policy.next_milestone();
        // A block gets its manifest only once it has been read back.
        let is_made = self.has(Name::Manifest(Layer::Block(Level::Large, from + 1))).await?
            && self.has_sound_snapshot(to).await?;
        if is_made {
            policy.apply(&Command::Merged { from, to }).expect("it is the next block");
        }
        Ok(is_made)
    }
}
