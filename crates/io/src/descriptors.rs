//! How the files that a process may have open are shared out, so that callers on its ports, however
//! many and however idle, always leave enough for its disk and for dialling its peers.
//!
//! With 1,024 allowed, a proof server's members get 384 and its users 256. Its monitoring port takes
//! up to 112, which leaves 272. Other nodes have no users.

use rustix::process::{Resource, getrlimit};

/// What a proof server keeps for itself, before users get more than their quarter.
const KEPT_BACK: usize = 2_048;

fn allowed() -> usize {
    let allowed = getrlimit(Resource::Nofile).current;
    allowed.and_then(|allowed| allowed.try_into().ok()).unwrap_or(usize::MAX)
}

pub fn for_members() -> usize {
    allowed() / 8 * 3
}

pub fn for_users() -> usize {
    (allowed() - for_members()).saturating_sub(KEPT_BACK).max(allowed() / 4)
}
