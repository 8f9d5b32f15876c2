//! The auditors that a trust file lists, and what each counts for.

use serde::{Deserialize, Serialize};

use crate::{BatchNumber, Cosignature, EarlierTerm, Form, PublicKey, Requirement};

/// One key of an auditor. Keys that share a name count once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Auditor {
    pub name: String,
    pub key: PublicKey,
    pub form: Form,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// Set once the key is retired, so that older receipts still hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_batch: Option<BatchNumber>,
}

/// With a number, a group that gives a key's first batch. Verifiers of 0.3.0 refuse a new field.
const FROM_BATCH: &str = "from-batch-";
const NEEDED_FROM: &str = "needed-from-batch-";
/// As in `left-after-57-group-regulators`: earlier trust files that end by then have it in that group.
const LEFT_AFTER: &str = "left-after-";
const LEFT_GROUP: &str = "-group-";
const MAX_FIRST_BATCH_DIGITS: u32 = 19;

impl Auditor {
    /// In an earlier trust file, the group of a key that is not revoked: its last batch is the file's.
    pub const ENDS_WITH_FILE: &str = "ends-with-this-file";

    /// The group of a key that was revoked with no sign of a leak. Earlier trust files go on
    /// believing its statements. Verifiers need not know it.
    pub const RETIRED: &str = "retired-not-stolen";

    /// Whether it is revoked, and may be in other hands.
    pub fn is_withdrawn(&self) -> bool {
        self.is_revoked() && !self.groups.iter().any(|group| group == Self::RETIRED)
    }

    pub fn is_revoked(&self) -> bool {
        self.last_batch.is_some() && !self.ends_with_file()
    }

    pub fn ends_with_file(&self) -> bool {
        self.groups.iter().any(|group| group == Self::ENDS_WITH_FILE)
    }

    /// Before it, its seat was another auditor's.
    pub fn first_batch(&self) -> Option<BatchNumber> {
        self.groups.iter().filter_map(|group| batch_in(group, FROM_BATCH)).max()
    }

    /// Sees that it counts for no batch before `batch`.
    pub fn postpone_to(&mut self, batch: BatchNumber) {
        self.begin_at(self.first_batch().map_or(batch, |first| first.max(batch)));
    }

    pub fn begin_at(&mut self, first: BatchNumber) {
        self.groups.retain(|group| batch_in(group, FROM_BATCH).is_none());
        self.groups.push(group_with(FROM_BATCH, first));
    }

    /// The batch from which receipts may need it. Verifiers need not know it.
    pub fn needed_from(&self) -> Option<BatchNumber> {
        self.groups.iter().filter_map(|group| batch_in(group, NEEDED_FROM)).max()
    }

    pub fn need_from(&mut self, batch: BatchNumber) {
        self.groups.retain(|group| batch_in(group, NEEDED_FROM).is_none());
        self.groups.push(group_with(NEEDED_FROM, batch));
    }

    /// Where it must begin, however late it starts.
    pub fn due_from(&self) -> BatchNumber {
        self.first_batch().max(self.needed_from()).unwrap_or(BatchNumber::GENESIS)
    }

    pub fn earlier_terms(&self) -> impl Iterator<Item = EarlierTerm> {
        self.groups.iter().filter_map(|group| EarlierTerm::in_group(group))
    }

    /// The groups that it has left, each with the last batch for which it was in that.
    pub fn left_groups(&self) -> impl Iterator<Item = (&str, BatchNumber)> {
        self.groups.iter().filter_map(|group| left_in(group))
    }

    pub fn note_term(&mut self, term: &EarlierTerm) {
        self.add_group(term.to_string());
    }

    pub fn note_left(&mut self, group: &str, last: BatchNumber) {
        self.add_group(format!("{LEFT_AFTER}{last}{LEFT_GROUP}{group}"));
    }

    pub fn add_group(&mut self, group: String) {
        if !self.groups.contains(&group) {
            self.groups.push(group);
        }
    }

    /// Those that say how earlier trust files counted it.
    pub fn past_groups(&self) -> Vec<String> {
        self.groups.iter().filter(|group| is_of_the_past(group)).cloned().collect()
    }

    /// Gives it those [past groups](Self::past_groups) in place of its own.
    pub fn set_past_groups(&mut self, past: Vec<String>) {
        if self.past_groups() != past {
            self.groups.retain(|group| !is_of_the_past(group));
            self.groups.extend(past);
        }
    }

    /// Moves the end of each earlier term, and of its time in each group that it has left. `None` drops it.
    pub fn move_past_ends(&mut self, moved: impl Fn(BatchNumber) -> Option<BatchNumber>) {
        for group in std::mem::take(&mut self.groups) {
            if let Some(term) = EarlierTerm::in_group(&group) {
                if let Some(last) = moved(term.last) {
                    self.note_term(&EarlierTerm { last, ..term });
                }
            } else if let Some((left, last)) = left_in(&group) {
                moved(last).into_iter().for_each(|last| self.note_left(left, last));
            } else {
                self.groups.push(group);
            }
        }
    }

    /// Its groups, but for those that say how it began or ended.
    pub fn plain_groups(&self) -> Vec<String> {
        let is_plain = |group: &&String| {
            batch_in(group, FROM_BATCH).is_none()
                && batch_in(group, NEEDED_FROM).is_none()
                && !is_of_the_past(group)
                && *group != Self::RETIRED
        };
        self.groups.iter().filter(is_plain).cloned().collect()
    }

    pub fn counts_at(&self, batch: BatchNumber) -> bool {
        self.first_batch().is_none_or(|first| first <= batch)
            && self.last_batch.is_none_or(|last| batch <= last)
    }

    /// The first batch that it counts for, or counted for before it was postponed.
    pub fn earliest_batch(&self) -> BatchNumber {
        let terms = self.earlier_terms().filter(|term| term.first <= term.last);
        terms.map(|term| term.first).fold(self.first_batch().unwrap_or_default(), Ord::min)
    }

    /// Whether this trust file or an earlier one counts it. None does after its last batch.
    pub fn ever_counts_at(&self, batch: BatchNumber) -> bool {
        self.counts_at(batch)
            || (self.earliest_batch() <= batch && self.last_batch.is_none_or(|last| batch <= last))
    }
}

fn is_of_the_past(group: &str) -> bool {
    EarlierTerm::in_group(group).is_some() || left_in(group).is_some()
}

fn left_in(group: &str) -> Option<(&str, BatchNumber)> {
    let (last, left) = group.strip_prefix(LEFT_AFTER)?.split_once(LEFT_GROUP)?;
    Some((left, last.parse().ok()?))
}

fn group_with(prefix: &str, batch: BatchNumber) -> String {
    format!("{prefix}{}", batch.0.min(10u64.pow(MAX_FIRST_BATCH_DIGITS) - 1))
}

fn batch_in(group: &str, prefix: &str) -> Option<BatchNumber> {
    let digits = group.strip_prefix(prefix)?;
    let is_number = digits.len() <= MAX_FIRST_BATCH_DIGITS as usize
        && digits.bytes().all(|byte| byte.is_ascii_digit());
    digits.parse().ok().filter(|_| is_number).map(BatchNumber)
}

impl Requirement {
    /// Whether this auditor's cosignatures can count towards it.
    pub fn admits(&self, auditor: &Auditor) -> bool {
        (auditor.form == Form::Open || !self.open)
            && self.group.iter().all(|group| auditor.groups.contains(group))
    }

    pub(crate) fn counts(&self, auditor: &Auditor, cosignature: &Cosignature) -> bool {
        self.admits(auditor) && (cosignature.form == Form::Open || !self.open)
    }
}
