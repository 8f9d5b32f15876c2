//! Keeps keys out of core dumps.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A dump would hold the ledger secret, keys and accounts, wherever the system keeps or sends it.
/// The hard limit stays, so `prlimit --core` can allow one for a running process.
pub fn forbid_core_dumps() {
    let limit = Rlimit { current: Some(0), ..getrlimit(Resource::Core) };
    setrlimit(Resource::Core, limit).expect("a limit can always be lowered");
    // The systemd units allow none at all. Then other processes of the same user are shut out too,
    // which could read this one's memory through /proc, and the files that only it sees.
    #[cfg(target_os = "linux")]
    if limit.maximum == Some(0) {
        use rustix::process::{DumpableBehavior, set_dumpable_behavior};
        let _best_effort = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    }
}
