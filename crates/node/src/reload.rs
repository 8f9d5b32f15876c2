//! Takes up changes to a running member's files. A faulty file leaves the last good one in force.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_admin::config::Public;
use rootbook_client::folder::Platform;
use rootbook_client::folder::polling::{contents, on_change, on_change_of};
use rootbook_io::Metrics;
use rootbook_protocol::Trust;
use rootbook_rpc::Exposure;
use tokio::sync::watch;

use crate::folder::{self, Folder};
use crate::{files, x509};

pub async fn trust(platform: Arc<dyn Platform>, folder: Folder, trust: watch::Sender<Arc<Trust>>) {
    let files = [folder::TRUST, folder::ROSTER].map(|name| folder.file(name));
    let records = folder.records();
    on_change_of(
        platform,
        move || (contents(&files), records.file_names().ok()),
        move || {
            let (old, new) = (trust.borrow().clone(), folder.trust()?);
            ensure!(new.ledger == old.ledger, "{} is for another ledger", folder::TRUST);
            if new != *old {
                tracing::info!(auditors = new.auditors.len(), "the trust file has changed");
                trust.send_replace(Arc::new(new));
            }
            Ok(())
        },
    )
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
    let paths = paths.map(|(chain, key)| [chain, key].map(|path| folder.path.join(path)));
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
            expiry.set(x509::expiry(&chain_pem).unwrap_or(0) as f64);
            tracing::info!(until, "serving the public certificate");
            Ok(())
        })
        .await;
    }
}

/// Fails unless the first certificate is valid now, since every browser would refuse it.
fn valid_until(chain_pem: &str) -> Result<String> {
    let validity = x509::first(chain_pem)?.validity;
    let (from, until) = (validity.not_before, validity.not_after);
    ensure!(validity.is_valid(), "the certificate is valid only from {from} to {until}");
    Ok(until.to_string())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rootbook_client::folder::polling::PERIOD;
    use rootbook_rpc::{Authority, NodeKey};
    use tokio::time::{sleep, timeout};

    use super::*;

    /// The gauge once read the file, so a renewal with the wrong key looked like a fresh certificate.
    #[tokio::test]
    async fn only_a_certificate_that_is_served_sets_the_expiry() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::at(scratch.path().to_owned());
        let issue = || Authority::new(NodeKey::generate()).issue("a", &[], &NodeKey::generate());
        let (first, mut second) = (issue().unwrap(), issue().unwrap());
        let (mut public, metrics) = (Public::new(String::new(), false), Metrics::default());
        public.write_certificate(&folder, &first).unwrap();
        let exposure = public.exposure(&folder).unwrap();
        let is_unset = || Metrics::encode(&[&metrics]).contains("expiry_time_seconds 0");

        let right_key = std::mem::replace(&mut second.key_pem, first.key_pem);
        public.write_certificate(&folder, &second).unwrap();
        tokio::spawn(public_certificate(
            Arc::new(rootbook_client::folder::RealPlatform),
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
