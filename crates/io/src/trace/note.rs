//! What a node tells of a batch.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Meter, Micros};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The time in its header.
    Closed,

    /// On the leader: the request's first bytes came in.
    Arrived,
    /// On the leader: its close came in.
    Received,
    /// A ledger node read the close from its log.
    Logged,
    /// The batches before it were computed, and work on the close began.
    Started,
    /// Its last rows had their tags.
    Tagged,
    /// The header was finished, and its hash reported.
    Computed,
    /// On the leader: a majority had the same result.
    Agreed,
    /// The seal was seen committed.
    Sealed,
    /// The anchor was known to hold the result.
    Anchored,
    /// The header was signed and handed to the feed.
    Published,
    /// The store was known to have it, and all before it.
    Stored,

    /// A follower got its header.
    Announced,
    /// A follower got the last of its delta.
    Delivered,
    /// All of it was in a feed server's cache, or had its turn to be replayed.
    Taken,
    Replayed,
    /// Its header was synced, so it could be cosigned or proved.
    Accepted,
    /// In an auditor's note: its cosignature came to the feed server.
    Returned,
    /// A feed server had all the cosignatures that the trust file demands.
    Cosigned,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub at_us: Micros,
    /// Since the batch's first mark on this node.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub spent_us: BTreeMap<Meter, Micros>,
}

/// Its times are by the clock of the node that gives it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    pub batch: u64,
    pub marks: BTreeMap<Stage, Mark>,
    /// Where a follower got the delta.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// Where it got the one before, if that was elsewhere.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub earlier_source: Option<String>,
    /// The size of that delta.
    pub bytes: u64,
    /// The shortest of late, to its source.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub round_trip_us: Option<Micros>,
    /// The quickest sync of the log and write to the anchor during the batch, for a benchmark's floors.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub shortest_us: BTreeMap<Meter, Micros>,
    /// How many the node may use.
    pub cores: usize,
    /// How far its sources' clocks were ahead just then.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub ahead_us: BTreeMap<String, Micros>,
    /// On a feed server: the auditor whose cosignature made them enough.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decider: Option<String>,
    /// On a feed server. Auditors listen on no port, so they leave their notes there.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub auditors: BTreeMap<String, Note>,
}

/// The answer to `GET /v1/trace`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// Oldest first.
    pub notes: Vec<Note>,
    /// From a feed server: the newest batch that it saw cosigned.
    pub newest_cosigned: Option<u64>,
}

impl Note {
    pub fn at(&self, stage: Stage) -> Option<Micros> {
        self.marks.get(&stage).map(|mark| mark.at_us)
    }

    /// What the node spent between two stages, or 0 if it has not noted both.
    pub fn spent(&self, meter: Meter, from: Stage, to: Stage) -> Micros {
        let by = |stage| Some(self.marks.get(&stage)?.spent_us.get(&meter).copied().unwrap_or(0));
        by(to).zip(by(from)).map_or(0, |(to, from)| to.saturating_sub(from).max(0))
    }

    /// Moves it to a clock that is `ahead_us` ahead.
    pub fn shift(&mut self, ahead_us: Micros) {
        for mark in self.marks.values_mut() {
            mark.at_us = mark.at_us.saturating_add(ahead_us);
        }
        self.ahead_us.clear();
        for note in self.auditors.values_mut() {
            note.shift(ahead_us);
        }
    }
}
