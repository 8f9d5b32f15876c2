//! The addresses at which a user may be sent to a proof server.

use std::io;
use std::net::IpAddr;

use http::Uri;

/// Refuses all but HTTPS, and plain HTTP on loopback. Otherwise anyone on the way reads tags and
/// balances, and can swap the page for one that takes the proof key.
pub fn require_private(url: &str) -> io::Result<()> {
    // Errors show it, and a user's link has their proof key after the `#`.
    let url = url.split_once('#').map_or(url, |(server, _)| server);
    let uri = url.parse::<Uri>().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let problem = match uri.scheme_str() {
        Some("https") => return Ok(()),
        Some("http") if is_loopback(host) => return Ok(()),
        Some("http") => format!(
            "{url} is plain HTTP, which would show balances to others on the network: \
             give an https URL"
        ),
        _ => format!("{url:?} is not an http:// or https:// URL"),
    };
    Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
}

pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::prove::ProofServer;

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
        // A browser may take these for plain HTTP.
        for url in ["a.example", "a.example:80", "//a.example", ""] {
            assert!(require_private(url).unwrap_err().to_string().contains("is not an http"));
        }
    }

    /// Making one dials nothing.
    #[test]
    fn a_client_speaks_plain_http_to_another_machine_only_behind_a_declared_proxy() {
        let network = Arc::new(rootbook_io::Tcp);
        assert!(ProofServer::new(network.clone(), "http://a.example", None).is_err());
        assert!(ProofServer::behind_proxy(network, "http://a.example", None).is_ok());
    }

    #[test]
    fn a_refused_link_is_named_without_its_proof_key() {
        for url in ["http://a.example/#account=1&key=5242", "http://a example/#key=5242"] {
            assert!(!require_private(url).unwrap_err().to_string().contains("5242"));
        }
    }
}
