//! Two ways in which a key could leak with nobody asking for it.

use std::net::IpAddr;

use anyhow::{Context, Result, ensure};
use http::Uri;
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

/// Over plain HTTP, anyone on the way reads tags and balances, and can swap the page for one that
/// takes the proof key.
pub fn require_private(url: &str) -> Result<()> {
    // Errors show it, and a user's link has their proof key after the `#`.
    let url = url.split_once('#').map_or(url, |(server, _)| server);
    let uri: Uri = url.parse().with_context(|| format!("{url:?} is not a URL"))?;
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    ensure!(
        uri.scheme_str() != Some("http") || is_local,
        "{url} is plain HTTP, which would show balances to others on the network: give --url with an https address"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_for_this_machine_only() {
        for url in
            ["https://a.example/b", "http://127.0.0.1:7", "http://[::1]", "http://localhost/"]
        {
            require_private(url).unwrap();
        }
        for url in ["http://a.example", "HTTP://a.example", "http://localhost@a.example"] {
            assert!(require_private(url).unwrap_err().to_string().contains("plain HTTP"));
        }
    }

    #[test]
    fn a_refused_link_is_named_without_its_proof_key() {
        for url in ["http://a.example/#account=1&key=5242", "http://a example/#key=5242"] {
            assert!(!format!("{:#}", require_private(url).unwrap_err()).contains("5242"));
        }
    }
}
