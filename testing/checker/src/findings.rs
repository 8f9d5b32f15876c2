//! The rules, and a tally of those that were broken.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use serde::{Deserialize, Serialize};

const EXAMPLES: usize = 5;

/// Each way in which a cluster can break a promise. `README.md` gives the promises in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    // Promise 1: a saved batch stays saved, and no other is.
    SavedBatchLost,
    SecondHeader,
    HeaderMissing,
    RejectedBatchApplied,
    UnclosedBatchApplied,
    OutOfTurn,
    SavedIdCalledRejected,
    SavedWithOtherRows,
    FalseReason,
    LimitPassed,
    DamagedRequestTaken,
    HeldUp,
    WrongTime,
    SpoolBroken,
    StreamBroken,
    WrongBackup,
    WrongRestore,
    UnanchoredResult,
    FalseStored,

    // Promise 2: everybody gets one root.
    WrongRoot,
    UntrustedHeader,
    BrokenLink,
    WrongDelta,
    BadCosignature,
    NodeHoldsAnotherRoot,
    NodeHalted,
    WrongTotals,
    WrongReconciliation,
    WrongRebuild,

    // Promise 3: balances are provable.
    WrongProof,
    RootInWindowCalledTooOld,
    PinnedBatchCalledTooOld,
    GoodRequestRefused,
    WrongReceipt,
    WrongPin,
    KeptBatchCalledGone,

    // Promise 4: answers are fresh.
    OldAnswerCalledFresh,
    StaleInTouch,
    SealBehind,

    // Promise 5: nodes recover.
    NoRecovery,
    NodeCrashed,
    AnswerBeforeCatchingUp,
    CosignatureMissing,
    HistoryLost,
    AuditorSkipped,
    StoreNotMended,
    StoreDelayedRoot,
    OutageStoppedProofs,
    FalseRoster,
    RosterWentBack,
    RosterNotSpread,
    RemovedNodeLeads,
}

impl Rule {
    /// As `docs/guarantees.md` numbers them.
    pub fn promise(self) -> u8 {
        let firsts =
            [Self::WrongRoot, Self::WrongProof, Self::OldAnswerCalledFresh, Self::NoRecovery];
        1 + firsts.into_iter().filter(|first| *first <= self).count() as u8
    }
}

/// In lower-case words.
impl fmt::Display for Rule {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        format!("{self:?}").char_indices().try_for_each(|(place, letter)| {
            let space = if place > 0 && letter.is_uppercase() { " " } else { "" };
            write!(out, "{space}{}", letter.to_lowercase())
        })
    }
}

#[derive(Default)]
pub struct Findings {
    pub breaches: BTreeMap<Rule, Breaches>,
    /// Counts that show how much each rule had to work on.
    pub figures: BTreeMap<String, u64>,
}

#[derive(Default)]
pub struct Breaches {
    pub times: u64,
    /// The first few that were found, each with its time in the record.
    pub examples: Vec<(u64, String)>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.breaches.is_empty()
    }

    pub fn count(&mut self, figure: &str, more: u64) {
        match self.figures.get_mut(figure) {
            Some(count) => *count += more,
            None => drop(self.figures.insert(figure.into(), more)),
        }
    }

    pub fn breach(&mut self, rule: Rule, at: u64, detail: String) {
        self.add(rule, Breaches { times: 1, examples: vec![(at, detail)] });
    }

    /// An error in `verdict` is a breach.
    pub fn require<T>(
        &mut self,
        rule: Rule,
        at: u64,
        what: impl Fn() -> String,
        verdict: Result<T>,
    ) -> Option<T> {
        verdict.map_err(|why| self.breach(rule, at, format!("{}: {why:#}", what()))).ok()
    }

    pub fn absorb(&mut self, other: Self) {
        other.figures.into_iter().for_each(|(figure, more)| self.count(&figure, more));
        other.breaches.into_iter().for_each(|(rule, more)| self.add(rule, more));
    }

    fn add(&mut self, rule: Rule, more: Breaches) {
        let breaches = self.breaches.entry(rule).or_default();
        breaches.times += more.times;
        breaches.examples.extend(more.examples);
        breaches.examples.truncate(EXAMPLES);
    }
}

/// The first example of each broken rule.
impl fmt::Display for Findings {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.breaches
            .iter()
            .try_for_each(|(rule, it)| write!(out, "{rule}: {}; ", it.examples[0].1))
    }
}
