//! All that the ledger knows apart from the tree and the headers.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::reached;
use rootbook_protocol::{BatchId, BatchNumber, Digest, Header, PublicKey};
use rootbook_raft::{Checkpoint, LogId};
use rootbook_submit::request::After;
use rootbook_submit::{LastNote, Reason};
use serde::{Deserialize, Serialize};

use crate::rules::approvals::Approvals;
use crate::rules::chain::Tip;
use crate::rules::command::{Close, Command, LoggedRules, Submit, Ticket};
use crate::rules::fences::Fences;
use crate::rules::format::Format;
use crate::rules::result::CommandResult;
use crate::rules::slot::{Anchored, Effect};

/// Each writer needs only its own.
const MAX_LAST_DIGESTS: usize = 8;

/// Small enough to be the whole of a checkpoint, and a function of the sealed commands alone, so a
/// node whose tree is ahead of its log can bring it up to date without computing anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// That of the newest entry which is known to be committed, so no result may depend on it. Version 1
    /// of a checkpoint lacks `anchored`, and version 2 `last_note`, `rules` and `approvals`.
    #[serde(skip, default = "newest_format")]
    pub format: Format,
    /// The newest batch.
    pub batch: BatchNumber,
    pub last_id: BatchId,
    /// The digests under which that batch's rows were sent, since each writer may order and cut them
    /// in its own way. Empty after genesis, a restore, or a checkpoint of 0.3.0.
    #[serde(default)]
    last_digests: Vec<Digest>,
    /// The index of the newest command.
    #[serde(default = "unknown_ticket")]
    pub ticket: Ticket,
    /// The key that the next header names as the signer of the one after.
    pub next_key: PublicKey,
    pub max_rows: u32,
    pub fences: Fences,
    /// Where the newest command is in the anchor. A draft's state has not moved it.
    #[serde(default)]
    pub anchored: Option<Tip>,
    #[serde(default)]
    pub last_note: LastNote,
    #[serde(default, skip_serializing_if = "LoggedRules::is_none")]
    pub rules: LoggedRules,
    #[serde(default, skip_serializing_if = "Approvals::is_empty")]
    pub approvals: Approvals,
}

fn newest_format() -> Format {
    Format::NEWEST
}

/// A checkpoint of 0.3.0 lies at its newest command, which [`State::decode`] goes by.
fn unknown_ticket() -> Ticket {
    Ticket(u64::MAX)
}

impl State {
    /// Of a log that begins after `header`.
    pub fn at(header: &Header, max_rows: u32) -> Self {
        let (Header { batch, id, next_key, .. }, fences) = (*header, Fences::default());
        Self {
            format: Format::NEWEST,
            batch,
            last_id: id,
            last_digests: Vec::new(),
            ticket: Ticket(0),
            next_key,
            max_rows,
            fences,
            anchored: None,
            last_note: LastNote::None,
            rules: LoggedRules::default(),
            approvals: Approvals::default(),
        }
    }

    /// The state after `command`, which is at `index` of the log.
    pub fn after(&self, index: u64, command: &Command, result: CommandResult) -> Arc<Self> {
        let mut next = Self { ticket: Ticket(index), ..self.clone() };
        match result {
            CommandResult::Publish { id, batch, .. } => {
                (next.batch, next.last_id, next.last_digests) = (batch, id, Vec::new());
                next.fences.drop_below(id);
                next.approvals.drop_up_to(id);
            }
            CommandResult::Reject { id, rejection } => {
                next.fences.raise(id, index, Some(rejection))
            }
            CommandResult::Fence { id, .. } => next.fences.raise(id, index, None),
            CommandResult::ChangeKey { key } => next.next_key = key,
            CommandResult::MaxRows { rows } => next.max_rows = rows,
            CommandResult::Approved => {
                if let Command::Approve(approval) = command {
                    next.approvals.apply(*approval);
                }
            }
            CommandResult::Rules => {
                if let Command::Rules(rules) = command
                    && rules.record > self.rules.record
                {
                    next.rules = rules.clone();
                }
            }
            CommandResult::AlreadySaved { .. }
            | CommandResult::Stopped { .. }
            | CommandResult::Void => {}
        }
        if let Command::Submit(submit) = command {
            next.note_submit(submit, result);
        }
        if let Some(saved) = result.saved_note(command) {
            next.last_note = LastNote::Saved(saved);
        }
        Arc::new(next)
    }

    /// Keeps what the batch behind `submit` in a pipeline will be held against.
    fn note_submit(&mut self, submit: &Submit, result: CommandResult) {
        if let CommandResult::Publish { batch, .. } | CommandResult::AlreadySaved { batch } = result
            && batch == self.batch
        {
            self.last_digests.retain(|digest| *digest != submit.close.digest);
            self.last_digests.insert(0, submit.close.digest);
            self.last_digests.truncate(MAX_LAST_DIGESTS);
        }
        let is_broken = match result {
            CommandResult::Reject { .. } | CommandResult::Stopped { .. } => true,
            // A repeat is "saved" whatever it follows, but must not hide a rejection.
            CommandResult::AlreadySaved { .. } => self.fences.follows_broken_link(&submit.close),
            _ => false,
        };
        if is_broken {
            self.fences.break_link(submit);
        }
    }

    /// `close` with tickets that pass the fences which are known not to concern it. A leader logs
    /// this, since a change to the rules would make an old log replay to other results.
    pub fn spared(&self, id: BatchId, close: Close) -> Close {
        let renewed = |id, ticket| match self.fences.stops_by_mistake(id, ticket) {
            true => self.ticket,
            false => ticket,
        };
        let after = close.after.map(|after @ After { id, ticket }| match Ticket(ticket) {
            // In a pipeline it names one submit, which may itself be a refused resend.
            _ if close.after_rows.is_some() => after,
            ticket if id == self.last_id && self.fences.was_saved_unfenced_since(ticket) => {
                After::saved(id)
            }
            ticket => After { id, ticket: renewed(id, ticket).0 },
        });
        Close { ticket: renewed(id, close.ticket), after, ..close }
    }

    /// Why a batch cannot come next, going by the one that it must follow.
    pub fn out_of_turn(&self, submit: &Submit) -> Option<Reason> {
        let after = submit.close.after?;
        let is_other = |named| !self.last_digests.is_empty() && !self.last_digests.contains(&named);
        if self.fences.stops(after.id, Ticket(after.ticket)) {
            Some(Reason::AfterRejected { after: after.id.0 })
        } else if after.id != self.last_id {
            Some(Reason::NotAfter { after: after.id.0, last_id: self.last_id.0 })
        } else if submit.close.after_rows.is_some_and(is_other)
            || self.fences.follows_broken_link(&submit.close)
        {
            reached!("ledger: another writer saved the id that a batch follows");
            Some(Reason::AfterRejected { after: after.id.0 })
        } else {
            None
        }
    }

    /// Whether a node has come as far as `result`, if this is its state as of the entry `applied`.
    pub fn is_past(&self, result: &Anchored, applied: LogId) -> bool {
        let lacks_batch = matches!(result.effect, Effect::Saved(it) if it.batch > self.batch);
        result.position <= applied && result.position.index <= self.ticket.0 && !lacks_batch
    }

    /// The version, the batch where [`Self::batch_of`] finds it, and JSON.
    pub fn encode(&self) -> Bytes {
        let mut encoded =
            [&[self.format.versions().checkpoint][..], &self.batch.to_be_bytes()].concat();
        serde_json::to_writer(&mut encoded, self).expect("every map has numbers for keys");
        encoded.into()
    }

    pub fn decode(checkpoint: &Checkpoint) -> Option<Self> {
        let (format, _, json) = split(&checkpoint.state)?;
        let state: Self = serde_json::from_slice(json).ok()?;
        Some(Self { format, ticket: state.ticket.min(Ticket(checkpoint.applied.index)), ..state })
    }

    pub fn batch_of(encoded: &[u8]) -> Option<BatchNumber> {
        split(encoded).map(|(_, batch, _)| batch)
    }
}

fn split(encoded: &[u8]) -> Option<(Format, BatchNumber, &[u8])> {
    let format = Format::of_checkpoint(encoded)?;
    let (batch, json) = encoded[1..].split_first_chunk()?;
    Some((format, BatchNumber::from_be_bytes(*batch), json))
}
