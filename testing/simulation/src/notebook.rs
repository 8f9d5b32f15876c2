//! All that the operator remembers. Its shell's process ends whenever a command fails or is
//! interrupted, as a real command's does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rootbook_rpc::Role;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Chore {
    BackUp,
    LoseLedger,
    ReplaceDisks(Role),
    Tend(Tending),
    ChangeSigningKey,
    ChangeCertificates,
    ChangeLimits,
    AddProver,
    RemoveProver,
    EnrolAuditor,
    RevokeAuditor,
    Split,
    ReplaceAnchor,
    AddFeedServer(Role),
    RemoveFeedServer(Role),
}

/// The chores that no disaster forbids.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tending {
    Pin,
    Unpin,
    ChangeRetention,
    ReadPast,
}

#[derive(Default)]
pub struct Notebook {
    /// Each run has only some, so that rare sequences come up in some run.
    pub chores: Vec<Chore>,
    /// The batch of the last backup that succeeded.
    pub backed_up: Option<u64>,
    /// One has been begun since, and has failed or been cut short.
    pub is_backup_unfinished: bool,
    /// How often a backup has had to start again in an empty place.
    pub outdated_backups: u64,
    /// The exchange sends no new batch, and only asks what became of those that it sent.
    pub has_halted_trading: bool,
    /// There from the loss of the ledger until its restore.
    pub remedies: Option<Remedies>,
    /// A revocation that was begun must be finished.
    pub revoking: Option<String>,
    /// A ledger node that has yet to be restarted onto its new workers.
    pub splitting: Option<String>,
    /// A node whose move was not confirmed, and its new address.
    pub moving: Option<(String, String)>,
    /// A feed server whose removal was begun, and must be finished.
    pub removing: Option<(Role, String)>,
    /// The feed servers that it has removed, which a roster that was put back may list again.
    pub removed: BTreeSet<String>,
    /// Nodes that the operator has started with no data.
    pub newcomers: BTreeSet<String>,
    /// `anchor found` was begun, and must be finished.
    pub is_replacing_anchor: bool,
    /// How often the anchor was harmed, and how many of those came before the last was founded.
    pub harms_to_anchor: u64,
    pub harms_made_good: u64,
    pub anchors_founded: u64,
    /// What the last of those wrote.
    pub newest_section: Option<rootbook_admin::StoreSection>,
    pub restores: u64,
    pub chores_done: u64,
}

/// The flags that earlier refusals have asked for.
#[derive(Clone, Default)]
pub struct Remedies {
    pub absent: BTreeSet<String>,
    /// Otherwise chance decides, unless the store has lost history.
    pub gives_backup: bool,
    pub gives_last_saved_id: bool,
    pub accepts_damaged_log: bool,
    /// The batches whose rows are given.
    pub lost: Option<RangeInclusive<u64>>,
    /// Their ids, as the anchor has them.
    pub anchored_ids: BTreeMap<u64, u64>,
}
