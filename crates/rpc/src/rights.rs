//! The monitor and the backup, which work for the exchange with only a few of its rights.
//!
//! The roster lists them under the role `exchange`, because auditors are handed that file and those
//! of 0.3.0 refuse a role that they do not know. Their names are what limits them. Each has a list of
//! what it may read, so a path that is added later is closed to both.

use http::{Method, Uri};

use crate::{Member, Refusal, Role, segments};

pub const MONITOR: &str = "monitor";
pub const BACKUP: &str = "backup";

pub(crate) fn require(caller: &Member, method: &Method, uri: &Uri) -> Result<(), Refusal> {
    let may_read = match (caller.role, caller.name.as_str()) {
        (Role::Exchange, MONITOR) => matches!(
            segments(uri)[..],
            ["healthz" | "readyz" | "metrics"] | ["v1", "status" | "reports" | "recent" | "roster"]
        ),
        (Role::Exchange, BACKUP) => matches!(
            segments(uri)[..],
            ["v1", "status" | "seal" | "head" | "headers" | "handovers" | "roster"]
                | ["v1", "batches" | "assets" | "stream" | "pieces", ..]
        ),
        _ => return Ok(()),
    };
    if may_read && method == Method::GET {
        return Ok(());
    }
    Err(Refusal::forbidden(format!("the {}'s key may not do this", caller.name)))
}
