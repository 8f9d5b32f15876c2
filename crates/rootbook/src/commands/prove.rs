//! `prove`: a user's way to a checked balance.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::slice;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use rootbook_admin::Cluster;
use rootbook_client::prove::{MomentError, ProofClient, ProofServer, ProveError, ProvenJointly};
use rootbook_client::trust_files::TrustFiles;
use rootbook_history::PastError;
use rootbook_io::Tcp;
use rootbook_protocol::{
    Account, Asset, Claim, Credential, Header, JointReceipt, ProofRequest, ReceiptError, Token,
};
use serde_json::Value;

use super::earlier_trust::{mention_earlier_trust, trust_files_at};
use super::past::{Asker, BatchFlags, MemberFlags, prove_at};
use super::verify::{in_words, verify_receipt};
use crate::input::read_text;
use crate::output::{Output, note};

#[derive(Args)]
#[command(group = ArgGroup::new("trusting").args(["trust", "cluster"]).multiple(true))]
#[command(group = ArgGroup::new("keyed").args(["proof_key", "cluster"]).multiple(true))]
pub struct Prove {
    /// The cluster folder, which stands in for --url, --trust and --proof-key
    #[arg(short, long, value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    #[arg(required_unless_present_any = ["url", "auditor", "desk"])]
    cluster: Option<PathBuf>,
    #[arg(allow_negative_numbers = true)]
    account: Account,
    /// Several get one proof under one root, in a joint receipt
    #[arg(value_name = "ASSET", required_unless_present = "all")]
    assets: Vec<Asset>,
    /// Check every asset that the ledger has, and print a joint receipt for those that the account holds
    #[arg(long, conflicts_with = "assets")]
    all: bool,
    /// Keep the others in the receipt too, which then shows anybody that nothing is left out. It
    /// reveals the proof key and the ledger's asset list
    #[arg(long, requires = "all", conflicts_with = "assets")]
    absences: bool,
    /// Print an ordinary receipt for each asset instead, one a line
    #[arg(long)]
    separate: bool,
    #[command(flatten)]
    when: BatchFlags,
    #[command(flatten)]
    own: MemberFlags,
    /// Ask only this proof server, such as prover-2
    #[arg(long, value_name = "NAME", conflicts_with_all = ["url", "offline", "desk"])]
    from: Option<String>,
    /// A proof server. Give several to fall back on
    #[arg(long, requires_all = ["trusting", "keyed"], conflicts_with_all = ["offline", "desk"])]
    url: Vec<String>,
    /// The trust file, or a folder with trust.json and earlier-trust/
    #[arg(long, value_name = "PATH")]
    trust: Option<PathBuf>,
    /// What `rootbook key` printed, a link from the exchange, or a file that holds either
    #[arg(long, value_name = "KEY", env = "ROOTBOOK_PROOF_KEY", hide_env_values = true)]
    proof_key: Option<String>,
    /// The authority behind an https --url [default: those that the system trusts]
    #[arg(long, value_name = "FILE", requires = "url")]
    ca: Option<PathBuf>,
}

impl Prove {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        ensure!(
            !(self.separate && output.json),
            "--separate prints several objects, and --json one"
        );
        let auditor = self.own.open()?;
        ensure!(
            auditor.is_none()
                || (self.proof_key.is_some() && self.url.is_empty() && self.from.is_none()),
            "--auditor takes the account's --proof-key, and no --url or --from"
        );
        let desk = self.own.open_desk()?;
        let files = match &self.trust {
            Some(path) => trust_files_at(path)?,
            None => self.own.trust_files(self.cluster.as_deref())?,
        };
        let mut found = None;
        let mut client = match self.own.is_plain() {
            true => Some(ProofClient::under(self.servers()?, files.clone())),
            false => None,
        };
        let credential = match (&self.proof_key, &desk) {
            (Some(given), _) => {
                let (credential, token) = read_key(given)?;
                if let Some(token) = token {
                    client = client.map(|client| client.with_token(token));
                }
                credential
            }
            (None, Some(desk)) => {
                let header = self.when.find(&desk.past()?).await?;
                found = Some(BatchFlags::naming(header.batch));
                desk.credentials(slice::from_ref(&self.account), &header).await?.remove(0)
            }
            (None, None) => {
                let cluster = self.cluster()?;
                let issuer = cluster.token_issuer()?;
                client = client.map(|client| client.with_issuer(issuer));
                cluster.issue_key(self.account.clone())?
            }
        };
        ensure!(*credential.account() == self.account, "the proof key is for another account");
        ensure!(
            credential.certificate.ledger == files.newest.ledger,
            "the proof key and the trust file are for different ledgers"
        );
        let asking = Asking { flags: &self, client, files, credential };
        let when = found.as_ref().unwrap_or(&self.when);
        let ProvenJointly { receipt, statements } = match self.all {
            true => asking.prove_everything(when).await?,
            false => asking.prove(&self.assets, when).await?,
        };
        let code = if self.separate {
            let lines = receipt
                .separate()?
                .iter()
                .map(serde_json::to_string)
                .collect::<Result<Vec<_>, _>>()?;
            Output { json: false }.print((), lines.join("\n"))?
        } else if self.assets.len() == 1 {
            let single = receipt.separate()?.remove(0);
            output.print(&single, serde_json::to_string_pretty(&single)?)?
        } else {
            output.print(&receipt, serde_json::to_string_pretty(&receipt)?)?
        };
        if !output.json && console::user_attended_stderr() {
            note(in_words(&statements, &receipt));
            if self.all && !receipt.has_all_assets() {
                note("Every other asset of the ledger was proved absent.");
            }
        }
        Ok(code)
    }

    /// Otherwise it hashes next to nothing, and starting threads would only slow it.
    pub fn may_hash_cells(&self) -> bool {
        self.when.batch.is_some() || self.when.needs_a_search() || !self.own.is_plain()
    }

    /// Whoever names a proof server wants that server's answer.
    fn names_a_server(&self) -> bool {
        !self.url.is_empty() || self.from.is_some()
    }

    fn cluster(&self) -> Result<Cluster> {
        Cluster::open(self.cluster.as_deref().context("give -c DIR")?)
    }

    fn servers(&self) -> Result<Vec<ProofServer>> {
        if !self.url.is_empty() {
            let has_https = self.url.iter().any(|url| url.to_lowercase().starts_with("https:"));
            ensure!(has_https || self.ca.is_none(), "--ca is for an https --url");
            let authority = self.ca.as_deref().map(read_text).transpose()?;
            let server = |url: &String| ProofServer::new(Arc::new(Tcp), url, authority.as_deref());
            return Ok(self.url.iter().map(server).collect::<Result<_, _>>()?);
        }
        let mut servers = self.cluster()?.proof_servers()?;
        if let Some(wanted) = &self.from {
            servers.retain(|(name, _)| name == wanted);
            ensure!(!servers.is_empty(), "--from: the cluster has no proof server named {wanted}");
        }
        Ok(servers.into_iter().map(|(_, server)| server).collect())
    }
}

/// One account's way to receipts.
struct Asking<'a> {
    flags: &'a Prove,
    /// `None` for one who reads the history itself.
    client: Option<ProofClient>,
    files: TrustFiles,
    credential: Credential,
}

impl Asking<'_> {
    async fn prove(&self, assets: &[Asset], when: &BatchFlags) -> Result<ProvenJointly> {
        self.fetch(assets, when).await.inspect_err(|failure| {
            let refusal = match failure.downcast_ref() {
                Some(MomentError::Prove(refusal)) => Some(refusal),
                _ => failure.downcast_ref(),
            };
            match refusal {
                Some(ProveError::Invalid { error: ReceiptError::Trust(error), .. }) => {
                    mention_earlier_trust(error);
                }
                Some(ProveError::NotCosigned { shortfall, .. }) if self.flags.trust.is_some() => {
                    mention_earlier_trust(shortfall);
                }
                _ => {}
            }
        })
    }

    async fn asker(&self) -> Result<Asker> {
        self.flags.own.asker(self.flags.cluster.as_deref()).await
    }

    async fn fetch(&self, assets: &[Asset], when: &BatchFlags) -> Result<ProvenJointly> {
        let Self { flags, credential, files, client } = self;
        let from_store = async |client| {
            when.prove(self.asker().await?, (client, files), credential, assets).await
        };
        Ok(match client {
            Some(client) if !when.needs_a_search() && when.batch.is_none() => {
                let (proven, behind) = client.prove_newest(credential, assets).await?;
                behind.into_iter().for_each(|behind| note(format!("warning: {behind}")));
                proven
            }
            Some(client) if !when.needs_a_search() => {
                match client.prove_all(credential, assets, when.batch).await {
                    Err(error) if error.is_for_want_of_a_server() && !flags.names_a_server() => {
                        from_store(None).await.map_err(|failure| {
                            match failure.downcast_ref().is_some_and(PastError::is_verdict) {
                                true => failure,
                                false => failure.context(error),
                            }
                        })?
                    }
                    proven => proven?,
                }
            }
            Some(client) if let Some(at) = when.at.filter(|_| flags.names_a_server()) => {
                prove_at(client, credential, assets, at).await?
            }
            _ => {
                ensure!(
                    client.is_none() || flags.cluster.is_some(),
                    "--id searches the history, which takes -c DIR"
                );
                from_store(client.as_ref()).await?
            }
        })
    }

    /// Proves a balance or an absence for each asset in the signed list, so nobody's word is taken.
    async fn prove_everything(&self, when: &BatchFlags) -> Result<ProvenJointly> {
        // Any asset will do to find the batch, whose header names the list.
        let found = self.prove(&["A".parse()?], when).await?.receipt;
        let when = BatchFlags::naming(found.batch);
        let mut parts = Vec::new();
        for assets in self.asset_list(&found.header.header).await?.chunks(ProofRequest::MAX_TAGS) {
            parts.push(self.prove(assets, &when).await?.receipt);
        }
        ensure!(
            parts.iter().all(|part| part.header.header == found.header.header),
            PastError::Contradicted
        );
        let holds_any = parts.iter().flat_map(|part| &part.entries).any(|it| it.balance.is_some());
        let is_shown = |claim: &Claim| claim.balance.is_some() || self.flags.absences || !holds_any;
        let stale = found.stale;
        let receipt = JointReceipt::picked_from(&parts, &self.credential, is_shown)?;
        let receipt = JointReceipt { stale, ..receipt.unwrap_or(found) };
        let statements =
            verify_receipt(&receipt, &self.files).context("the receipt would not hold")?;
        Ok(ProvenJointly { receipt, statements })
    }

    async fn asset_list(&self, header: &Header) -> Result<Vec<Asset>> {
        if let Some(client) = &self.client {
            match client.assets(header).await {
                Err(_) if !self.flags.names_a_server() => {}
                list => return Ok(list?),
            }
        }
        Ok(self.asker().await?.past.assets(header).await?)
    }
}

pub(super) fn read_credential(given: &str) -> Result<Credential> {
    Ok(read_key(given)?.0)
}

/// No error repeats `given`, which may be a key with one digit wrong.
fn read_key(given: &str) -> Result<(Credential, Option<Token>)> {
    let path = Path::new(given);
    // Asking for a file with a key's long name is an error.
    let text = if given == "-" || path.symlink_metadata().is_ok() {
        read_text(path)?
    } else {
        given.to_owned()
    };
    let in_json = serde_json::from_str::<Value>(&text).ok();
    let in_json = in_json.as_ref().and_then(|it| it["proof_key"].as_str().or(it["link"].as_str()));
    let text = in_json.unwrap_or(&text).trim();
    let field = |name| text.split(['#', '&']).find_map(|part| part.strip_prefix(name));
    let credential = field("key=").unwrap_or(text).trim().parse().context(
        "--proof-key is neither what `rootbook key` printed, nor a link, nor a file with one",
    )?;
    let token = field("token=").map(str::parse).transpose();
    Ok((credential, token.context("--proof-key: its token is damaged")?))
}
