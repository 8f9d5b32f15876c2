//! The auditors that a trust file lists, and how many of them must cosign.

use serde::{Deserialize, Serialize};

use crate::numbers::BatchNumber;
use crate::{Cosignature, Form, PublicKey};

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
    pub(crate) fn describe(&self) -> String {
        let open = if self.open { "open " } else { "" };
        let group = self.group.as_ref().map_or(String::new(), |group| format!(" from {group:?}"));
        format!("{} {open}cosignatures{group}", self.at_least)
    }

    /// Whether this auditor's cosignatures can count towards it.
    pub fn admits(&self, auditor: &Auditor) -> bool {
        (auditor.form == Form::Open || !self.open)
            && self.group.iter().all(|group| auditor.groups.contains(group))
    }

    pub(crate) fn counts(&self, auditor: &Auditor, cosignature: &Cosignature) -> bool {
        self.admits(auditor) && (cosignature.form == Form::Open || !self.open)
    }
}
