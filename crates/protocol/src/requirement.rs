//! How many auditors of some kind must cosign.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Requirement {
    pub at_least: usize,
    /// Count only open auditors' open cosignatures.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open: bool,
    /// Count only this group's auditors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
}

impl Requirement {
    /// Whether every auditor counts toward it.
    pub fn is_general(&self) -> bool {
        !self.open && self.group.is_none()
    }

    pub(crate) fn describe(&self) -> String {
        let open = if self.open { "open " } else { "" };
        let group = self.group.as_ref().map_or(String::new(), |group| format!(" from {group:?}"));
        format!("{} {open}cosignatures{group}", self.at_least)
    }
}
