//! `join`, and the invitations that lead to it.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use rootbook_admin::RealPlatform;
use rootbook_admin::invitation::Token;
use rootbook_control::{Control, NewServer, join};
use serde_json::json;

use super::{ClusterFlag, SiteFlag};
use crate::output::{Output, note};

#[derive(Args)]
pub struct Join {
    /// The node's folder. It must be missing or empty, or for an auditor be that of `auditor keygen`
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// What `add --invite`, `auditor enrol --invite` or `move` printed
    #[arg(long, value_name = "TEXT", env = "ROOTBOOK_TOKEN", hide_env_values = true)]
    token: String,
}

impl Join {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let token: Token = self.token.parse()?;
        join(Arc::new(RealPlatform), &self.folder, &token).await?;
        let text =
            format!("{} has joined. Now run: rootbook node {}", token.name, self.folder.display());
        output.print(json!({ "name": token.name }), text)
    }
}

#[derive(Args)]
pub(super) struct InviteFlag {
    /// Write no folder, and print a token for `rootbook join` on its machine. It works once, within a day
    #[arg(long)]
    pub invite: bool,
}

pub(super) async fn invite(
    cluster: &ClusterFlag,
    site: &SiteFlag,
    server: NewServer<'_>,
    output: Output,
) -> Result<ExitCode> {
    let mut made = None;
    let add = async |it: &Control| {
        made = Some(site.place(it, server.at, it.invite(server)).await?);
        Ok(())
    };
    let spread = cluster.change(add).await;
    // The server is listed by now, and a repeat could not give its token again.
    let Some(token) = made else { return spread.map(|()| ExitCode::FAILURE) };
    if let Err(cause) = spread {
        note(format_args!(
            "The token works once a ledger node has the change, so do not add it again: {}",
            cause.to_string().trim_end_matches(", and run this again")
        ));
    }
    let name = &token.name;
    let text = format!("Added {name}. {}", how_to_join(&token));
    output.print(json!({ "name": name, "token": token.to_string() }), text)
}

pub(super) fn how_to_join(token: &Token) -> String {
    let name = &token.name;
    format!(
        "Keep this token secret until it is used. On its machine, run:\n  \
         rootbook join {name} --token {token}\n  rootbook node {name}\n\
         Once it runs, `rootbook certificates renew {name}` has it make a key of its own."
    )
}
