//! Takes up changes to a running member's files. A faulty file leaves the last good one in force.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rootbook_host::Metrics;
use rootbook_protocol::Trust;
use rootbook_wire::{Exposure, NodeKey, Roster, Transport};
use tokio::sync::watch;

use crate::cluster::EXCHANGE;
use crate::config::Public;
use crate::folder::{self, Folder};
use crate::{Cluster, Platform, chain, files};

pub const PERIOD: Duration = Duration::from_millis(500);
const MEMBERSHIP: [&str; 4] = [folder::ROSTER, folder::AUTHORITY, folder::CERTIFICATE, folder::KEY];

impl Cluster {
    /// Keeps a long-lived [transport](Self::transport) in step with the roster and the
    /// certificates in its own folder. It never ends.
    pub fn keep_current(&self, transport: Transport) -> impl Future<Output = ()> + Send + use<> {
        membership(self.platform().clone(), self.folder(transport.name()), transport)
    }

    /// Whether the key that is in `transport`'s folder now is certainly in the roster that it holds.
    pub fn is_key_known_to(&self, transport: &Transport) -> bool {
        let credentials = self.folder(transport.name()).credentials();
        credentials.is_ok_and(|own| {
            NodeKey::from_pem(&own.key_pem)
                .is_ok_and(|key| transport.roster().admit(&key.public()).is_some())
        })
    }
}

/// The roster, and the member's own key and certificates.
pub fn membership(
    platform: Arc<dyn Platform>,
    folder: Folder,
    transport: Transport,
) -> impl Future<Output = ()> + Send {
    // Read now, since the key may be replaced before the task first runs.
    let mut in_force = folder.credentials().ok();
    on_change(platform, MEMBERSHIP.map(|name| folder.file(name)), move || {
        let (roster, credentials) = (folder.roster()?, folder.credentials());
        let name = transport.name();
        require_whole(&roster, name)?;
        let holder = |key_pem: &str| Some(roster.admit(&NodeKey::from_pem(key_pem).ok()?.public()));
        let is_own =
            |key_pem: &str| holder(key_pem).flatten().is_some_and(|member| member.name == name);
        // Credentials go first, so that whoever accepts a new key knows its authority too.
        let renewed = credentials.and_then(|new| {
            let old = in_force.as_ref().unwrap_or(&new);
            // `move` and `restore` shut a process out by replacing its key with no overlap.
            ensure!(
                old.key_pem == new.key_pem || (is_own(&old.key_pem) && is_own(&new.key_pem)),
                "the roster does not list both the running key and the one in {}",
                folder::KEY
            );
            transport.set_credentials(&new)?;
            if old.certificate_pem != new.certificate_pem {
                tracing::info!("the certificate has changed");
            }
            in_force = Some(new);
            Ok(())
        });
        if roster != *transport.roster() {
            tracing::info!(members = roster.members().len(), "the roster has changed");
            transport.set_roster(roster);
        }
        renewed
    })
}

/// TOML that was cut short still parses. It would lack ledger nodes whose majority a proof server
/// counts, or witnesses that a ledger node must hear. The exchange is listed after all of those.
/// An auditor counts neither, and `conform --live` gives it a roster with just one relay.
pub(crate) fn require_whole(roster: &Roster, own_name: &str) -> Result<()> {
    let is_auditor = roster.named(own_name).is_some_and(|own| own.role.is_auditor());
    for name in [own_name].into_iter().chain((!is_auditor).then_some(EXCHANGE)) {
        let file = folder::ROSTER;
        ensure!(roster.named(name).is_some(), "{file} does not list {name}: is it whole?");
    }
    Ok(())
}

pub async fn trust(platform: Arc<dyn Platform>, folder: Folder, trust: watch::Sender<Arc<Trust>>) {
    on_change(platform, [folder.file(folder::TRUST)], move || {
        let (old, new) = (trust.borrow().clone(), folder.trust()?);
        ensure!(new.ledger == old.ledger, "{} is for another ledger", folder::TRUST);
        if new != *old {
            tracing::info!(auditors = new.auditors.len(), "the trust file has changed");
            trust.send_replace(Arc::new(new));
        }
        Ok(())
    })
    .await;
}

/// A proof server's HTTPS certificate, which is renewed in place or behind a link.
pub fn public_certificate(
    platform: Arc<dyn Platform>,
    folder: &Folder,
    public: &Public,
    exposure: &Exposure,
    metrics: &Metrics,
) -> impl Future<Output = ()> + Send + use<> {
    let paths = public.certificate.as_ref().zip(public.key.as_ref());
    let paths = paths.map(|(chain, key)| [chain, key].map(|path| folder.0.join(path)));
    let (exposure, metrics) = (exposure.clone(), metrics.clone());
    async move {
        let (Exposure::Tls(served), Some([chain, key])) = (exposure, paths) else { return };
        // Not the file's: a renewal that is refused must not silence the alert.
        let help = "When the chain that users are served expires, or 0 if it was never valid";
        let expiry = metrics.gauge("certificate_expiry_time_seconds", help);
        on_change(platform, [chain.clone(), key.clone()], move || {
            let chain_pem = files::read(&chain)?;
            let until =
                valid_until(&chain_pem).with_context(|| format!("in {}", chain.display()))?;
            served.renew(&chain_pem, &files::read(&key)?)?;
            expiry.set(chain::expiry(&chain_pem).unwrap_or(0) as f64);
            tracing::info!(until, "serving the public certificate");
            Ok(())
        })
        .await;
    }
}

/// Fails unless the first certificate is valid now, since every browser would refuse it.
fn valid_until(chain_pem: &str) -> Result<String> {
    let validity = chain::first(chain_pem)?.validity;
    let (from, until) = (validity.not_before, validity.not_after);
    ensure!(validity.is_valid(), "the certificate is valid only from {from} to {until}");
    Ok(until.to_string())
}

/// Calls `take_up`, which may block, once soon and then whenever any of the files has changed.
async fn on_change<const N: usize>(
    platform: Arc<dyn Platform>,
    paths: [PathBuf; N],
    take_up: impl FnMut() -> Result<()> + Send + 'static,
) {
    let (mut seen, mut take_up, mut complaint) = (None, take_up, None);
    let mut look = move || {
        let contents = Some(paths.each_ref().map(|path| std::fs::read(path).ok()));
        let has_changed = std::mem::replace(&mut seen, contents) != seen;
        // A refusal may pass by itself, as when a certificate's first day comes.
        if has_changed || complaint.is_some() {
            let refusal = take_up().err().map(|error| format!("{error:#}"));
            if let Some(refusal) = refusal.as_ref().filter(|_| refusal != complaint) {
                tracing::error!("a changed file is ignored: {refusal:?}");
            }
            complaint = refusal;
        }
    };
    loop {
        tokio::time::sleep(PERIOD).await;
        let job = move || {
            look();
            look
        };
        let Ok(again) = platform.blocking(job).await else { return };
        look = again;
    }
}

#[cfg(test)]
mod tests {
    use rootbook_wire::Authority;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// The gauge once read the file, so a renewal with the wrong key looked like a fresh certificate.
    #[tokio::test]
    async fn only_a_certificate_that_is_served_sets_the_expiry() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder(scratch.path().to_owned());
        let issue = || Authority::new(NodeKey::generate()).issue("a", &[], &NodeKey::generate());
        let (first, mut second) = (issue().unwrap(), issue().unwrap());
        let (mut public, metrics) = (Public::new(String::new(), false), Metrics::default());
        public.write_certificate(&folder, &first).unwrap();
        let exposure = public.exposure(&folder).unwrap();
        let is_unset = || Metrics::encode(&[&metrics]).contains("expiry_time_seconds 0");

        let right_key = std::mem::replace(&mut second.key_pem, first.key_pem);
        public.write_certificate(&folder, &second).unwrap();
        tokio::spawn(public_certificate(
            Arc::new(crate::RealPlatform),
            &folder,
            &public,
            &exposure,
            &metrics,
        ));
        sleep(3 * PERIOD).await;
        assert!(is_unset());

        second.key_pem = right_key;
        public.write_certificate(&folder, &second).unwrap();
        let until_set = async {
            while is_unset() {
                sleep(PERIOD).await;
            }
        };
        timeout(Duration::from_secs(60), until_set).await.unwrap();
    }
}
