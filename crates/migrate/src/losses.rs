//! What a disk had, and the store will not.

use anyhow::{Result, ensure};
use rootbook_feed::ReadError;
use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};

pub const SHOWN: usize = 20;

/// Which losses do not stop the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Accepts {
    Nothing,
    /// What was read, and is of no use.
    Damage,
    /// Also what could not be read, and may be sound.
    Anything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lost {
    /// Another disk's copy makes up for it.
    Delta(BatchNumber),
    /// Likewise.
    Header(BatchNumber),
    /// Any way to rebuild the batch makes up for it.
    Pin(BatchNumber),
    /// A segment, which matters only if some deltas are left without a snapshot before them.
    Base,
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub of: Lost,
    needs: Accepts,
    text: String,
}

impl Loss {
    pub fn certain(of: Lost, text: String) -> Self {
        Self { of, needs: Accepts::Damage, text }
    }

    pub fn unread(of: Lost, text: String) -> Self {
        Self { of, needs: Accepts::Anything, text }
    }

    /// `None` if the disk simply has no such thing.
    pub fn in_archive(of: Lost, disk: &str, error: ReadError) -> Option<Self> {
        match error {
            ReadError::Damaged(damage) => Some(Self::certain(of, format!("{disk}: {damage}"))),
            ReadError::Unreadable(damage) => Some(Self::unread(of, format!("{disk}: {damage}"))),
            _ => None,
        }
    }
}

impl Accepts {
    /// Gives a line for each loss, if it accepts them all.
    pub(super) fn judge(self, losses: Vec<Loss>) -> Result<Vec<String>> {
        let refused =
            Vec::from_iter(losses.iter().filter(|it| it.needs > self).map(|it| &*it.text));
        let more = match refused.len().saturating_sub(SHOWN) {
            0 => String::new(),
            count => format!("\n  and {count} more"),
        };
        ensure!(
            refused.is_empty(),
            "some history cannot be moved to the store:\n  {}{more}\nMend that, or go on without it by adding --accept-loss",
            refused[..refused.len().min(SHOWN)].join("\n  ")
        );
        Ok(losses.into_iter().map(|loss| loss.text).collect())
    }
}
