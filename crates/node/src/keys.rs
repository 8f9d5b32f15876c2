//! A server's answers about its own keys, and a ledger node's to a machine that joins.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rootbook_admin::invitation::{LedgerKeys, Pass, Redemption, Welcome};
use rootbook_admin::own_keys::{Certificates, NextKeys, NextSigningKey, is_endorsed};
use rootbook_admin::store::AnchoredRecords;
use rootbook_client::folder::polling::on_change_of;
use rootbook_client::folder::{Platform, signer_file};
use rootbook_ledger::Keys;
use rootbook_protocol::{Digest, Trust};
use rootbook_rpc::{Refusal, Response, Role, Route, StatusCode, Transport, reply};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::folder::{Folder, Purpose};

/// Within the time for which a stranger is heard.
const ANCHOR_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct KeyKeeper {
    pub platform: Arc<dyn Platform>,
    pub folder: Folder,
    pub transport: Transport,
    /// Only a ledger node has these, with its anchor's nonce.
    pub ledger: Option<(Keys, AnchoredRecords, Digest)>,
}

impl KeyKeeper {
    /// It never ends.
    pub fn run(self) -> impl Future<Output = ()> + Send {
        let mut requests = self.transport.key_requests().open();
        async move {
            let answering = async {
                while let Some(((route, body), reply)) = requests.recv().await {
                    _ = reply.send(self.answer(route, body).await);
                }
            };
            tokio::join!(biased; answering, self.follow_signing_keys());
        }
    }

    /// So that a key which is copied here needs no restart either.
    async fn follow_signing_keys(&self) {
        if self.ledger.is_some() {
            let (folder, own) = (self.folder.clone(), self.clone());
            let observe = move || folder.key_numbers(Purpose::Signing).ok();
            on_change_of(self.platform.clone(), observe, move || own.load_signing_keys()).await;
        }
    }

    fn load_signing_keys(&self) -> Result<()> {
        let Some((keys, ..)) = &self.ledger else { return Ok(()) };
        let on_disk = self.folder.signers()?;
        let mut added = keys.added.lock();
        for key in on_disk.into_values() {
            if keys.signing.iter().chain(added.iter()).all(|held| held.public() != key.public()) {
                tracing::info!(key = %key.public(), "it has another signing key");
                added.push(key);
            }
        }
        Ok(())
    }

    async fn answer(&self, route: Route, body: Bytes) -> Result<Response, Refusal> {
        if route == Route::Join {
            return Ok(reply::json(&self.welcome(parse(&body)?).await?));
        }
        let own = self.clone();
        let changed = self.platform.blocking(move || own.change(route, &body)).await;
        let answer = changed.map_err(Refusal::unavailable)??;
        if let Some((keys, ..)) = self.ledger.as_ref().filter(|_| route == Route::NextSigningKey)
            && let Some(cause) = keys.try_out().await
        {
            return Err(conflict(cause));
        }
        Ok(answer)
    }

    fn change(&self, route: Route, body: &[u8]) -> Result<Response, Refusal> {
        let Self { folder, transport, .. } = self;
        if folder.is_read_only() {
            return Err(conflict("its folder is read-only, so it must be given the files"));
        }
        let roster = transport.roster();
        let answer = match route {
            Route::NextKey => match parse(body)? {
                true => NextKeys::make(folder, &roster, &self.platform.new_key()),
                false => NextKeys::read(folder),
            }
            .map(|keys| reply::json(&keys)),
            Route::Certificate => {
                let installed =
                    parse::<Certificates>(body)?.install(folder, transport.name(), &roster);
                installed.map(|()| reply::empty())
            }
            Route::NextSigningKey if self.ledger.is_some() => {
                let installed = parse::<NextSigningKey>(body)?.install(folder);
                installed.and_then(|()| self.load_signing_keys()).map(|()| reply::empty())
            }
            _ => return Err(Refusal::no_route()),
        };
        answer.map_err(|error| conflict(format!("{error:#}")))
    }

    async fn welcome(&self, Redemption { pass, claimant }: Redemption) -> Result<Welcome, Refusal> {
        let (keys, anchor, nonce) = self.ledger.as_ref().ok_or_else(Refusal::no_route)?;
        let unavailable = |error: anyhow::Error| Refusal::unavailable(format!("{error:#}"));
        let key = pass.first_key(&keys.secret);
        let member = self.transport.roster().admit(&key.public());
        let member = member
            .ok_or_else(|| Refusal::forbidden("the token is of no member that this node lists"))?;
        if self.platform.clock().unix_ms() > pass.until_ms || pass.anchor != *nonce {
            return Err(Refusal::gone(format!(
                "the token has expired: remove {}, and add it again",
                member.name
            )));
        }
        let mut ledger_keys = None;
        if member.role == Role::Ledger {
            let folder = self.folder.clone();
            let own = key.public();
            let read = move || anyhow::Ok((trust_when_listed(&folder, own)?, folder.signers()?));
            let (trust, signing) =
                self.platform.blocking(read).await.flatten().map_err(unavailable)?;
            if !is_endorsed(&trust, &Pass::to_endorse(&key), &pass.endorsements) {
                return Err(Refusal::gone("no signing key in force has signed for the token"));
            }
            let signing =
                signing.into_iter().map(|(number, key)| (number, signer_file::encode(&key)));
            ledger_keys =
                Some(LedgerKeys { secret: Digest(keys.secret.0), signing: signing.collect() });
        }
        let redeemed = timeout(ANCHOR_PATIENCE, anchor.redeem(key.public(), claimant)).await;
        if !redeemed
            .map_err(|_| Refusal::unavailable("the anchor is silent"))?
            .map_err(unavailable)?
        {
            return Err(Refusal::gone(format!(
                "the token has been used. If not by you, remove {} at once",
                member.name
            )));
        }
        tracing::info!(member = member.name, "its token is redeemed");
        Ok(Welcome { key: Digest(key.seed()), ledger_keys })
    }
}

/// The trust file of the record that admitted `member`, less the keys that have since been called stolen.
fn trust_when_listed(folder: &Folder, member: [u8; 32]) -> Result<Trust> {
    let (now, records) = (folder.trust()?, folder.records());
    let listing = records.newest_first()?.take_while(|it| it.roster().admit(&member).is_some());
    let Some(first) = listing.last() else { return Ok(now) };
    let mut then = first.record().trust.clone();
    then.ledger_keys
        .retain(|was| now.ledger_keys.iter().any(|it| it.key == was.key && it.certifies));
    Ok(then)
}

/// No error quotes it, since it may hold a key.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refusal> {
    serde_json::from_slice(body).map_err(|_| Refusal::bad_request("the body cannot be read"))
}

fn conflict(message: impl ToString) -> Refusal {
    Refusal::new(StatusCode::CONFLICT, message)
}
