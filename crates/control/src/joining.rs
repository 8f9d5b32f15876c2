//! `join`: a machine makes its node's folder from a token.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rootbook_admin::config::Config;
use rootbook_admin::invitation::{InvitedServer, LedgerKeys, Redemption, Token, Welcome};
use rootbook_admin::own_keys::write_public_port;
use rootbook_client::folder::following::records_at;
use rootbook_client::folder::signer_file;
use rootbook_client::folder::{Platform, require_chain};
use rootbook_io::Retry;
use rootbook_protocol::{Digest, Secret};
use rootbook_rpc::{
    Credentials, NodeKey, Role, Roster, Route, SignedRecord, StatusCode, Transport,
};

use crate::files::{self, DraftFolder, Readers};
use crate::folder::{self, Folder};

const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(300);

/// For a server, `path` must be missing or empty. For an auditor it is the folder of `auditor keygen`.
pub async fn join(platform: Arc<dyn Platform>, path: &Path, token: &Token) -> Result<()> {
    let joining = Joining { platform, token };
    let Some(server) = &token.server else {
        let folder = Folder::at(path.to_owned());
        let config = Config::read(&folder)
            .context("this token is for the folder that `auditor keygen` made")?;
        ensure!(config.name == token.name, "this token is for {}, not {}", token.name, config.name);
        // The roster is written last.
        let has_joined = folder.has(folder::ROSTER)?
            && folder.records().from(0).any(|record| record.digest() == token.record);
        ensure!(!has_joined, "{} has joined already", path.display());
        return joining.fetch_files(&folder, &folder.key(folder::KEY)?, config.role).await;
    };
    // First, so that a folder which cannot be written does not use the token up.
    let draft = DraftFolder::of(path)?.private()?;
    let folder = Folder::at(draft.path().to_owned());
    let mut config = Config::parse(&server.config)?;
    // Beside the folder, so that a run after a kill is taken for the same machine.
    let claim = std::path::absolute(path)?.with_added_extension("joining");
    let claimant = files::parse(&claim, |text| text.parse::<Digest>());
    let claimant = claimant.unwrap_or_else(|_| Digest(joining.platform.random()));
    let _a_mount_point_has_no_room_beside =
        files::replace(&claim, claimant.to_string(), Readers::Owner);
    let Welcome { key, ledger_keys } = joining.redeem(server, claimant).await?;
    let key = NodeKey::from_seed(key.0);
    let credentials = joining.credentials(server.certificate.clone(), &key);
    folder.write_credentials(&credentials)?;
    if let Some((public, certificate)) =
        config.public.as_mut().zip(server.public_certificate.as_ref())
    {
        write_public_port(public, &folder, &key, certificate)?;
    }
    config.write(&folder)?;
    joining.fetch_files(&folder, &key, config.role).await?;
    match ledger_keys {
        Some(LedgerKeys { secret, signing }) => {
            folder.write_secret(&Secret(secret.0), folder.trust()?.ledger)?;
            for (number, pem) in signing {
                folder.write_signing_key(number, &signer_file::decode(&pem)?)?;
            }
        }
        None => files::make_private_folder(&folder.data())?,
    }
    draft.finish()?;
    let _or_never_written = std::fs::remove_file(claim);
    Ok(())
}

struct Joining<'a> {
    platform: Arc<dyn Platform>,
    token: &'a Token,
}

impl Joining<'_> {
    fn credentials(&self, certificate_pem: String, key: &NodeKey) -> Credentials {
        let authority_pem = self.token.authorities.clone();
        Credentials { authority_pem, certificate_pem, key_pem: key.to_pem() }
    }

    fn transport(&self, key: &NodeKey) -> Result<Transport> {
        let Token { name, servers, .. } = self.token;
        let credentials = self.credentials(key.self_signed(name)?, key);
        self.platform.transport(name, &credentials, Roster::new(servers.clone())?)
    }

    async fn redeem(&self, server: &InvitedServer, claimant: Digest) -> Result<Welcome> {
        let nodes = self.transport(&self.platform.new_key())?.peers(Role::Ledger);
        let asked = Redemption { pass: server.pass.clone(), claimant };
        let mut retry = Retry::every(PAUSE).within(PATIENCE);
        loop {
            let mut causes = Vec::new();
            for node in &nodes {
                let call = node.post_json(Route::Join.path(), &asked).repeatable();
                match call.timeout(ANSWER_PATIENCE).json().await {
                    Ok(welcome) => return Ok(welcome),
                    Err(error) if error.status() == Some(StatusCode::GONE) => bail!(error),
                    Err(error) => causes.push(format!("{}: {error}", node.name())),
                }
            }
            ensure!(retry.again().await, "no ledger node accepts the token: {}", causes.join("; "));
        }
    }

    /// Writes the control records, and the three files that follow from them.
    async fn fetch_files(&self, folder: &Folder, key: &NodeKey, role: Role) -> Result<()> {
        let transport = self.transport(key)?;
        let mut retry = Retry::every(PAUSE).within(PATIENCE);
        let mut cause = anyhow!("the token names no server");
        loop {
            for server in &self.token.servers {
                let chain = whole_chain(&transport, &server.name, role).await;
                match chain.and_then(|chain| folder.begin_records(&chain, self.token.record, role))
                {
                    Ok(()) => return Ok(()),
                    Err(error) => cause = error.context(server.name.clone()),
                }
            }
            if !retry.again().await {
                return Err(cause.context("no server gives the control records"));
            }
        }
    }
}

/// Each round is checked before the next is asked for.
async fn whole_chain(transport: &Transport, server: &str, role: Role) -> Result<Vec<SignedRecord>> {
    let mut chain = Vec::new();
    loop {
        let more = records_at(transport, server, chain.len() as u64).await?;
        if more.is_empty() {
            return Ok(chain);
        }
        require_chain(&more, chain.last(), role)?;
        chain.extend(more);
    }
}
