//! `split-keys`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Args)]
pub struct SplitKeys {
    #[command(flatten)]
    cluster: ClusterFlag,
}

impl SplitKeys {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        self.cluster.admit(async |it| it.split_keys().await).await?;
        let text = "The keys that change the cluster are in admin/, so exchange/ can only submit and ask. \
            The monitor's key is in monitor/, the backup's in backup/, the web tier's in \
            issuer/, and the signing keys in offline/.\nPublish \
            trust.json. Then hand out those folders, and change the \
            keys that were in other copies of exchange/: if those had ca-key.pem, with `certificates add \
            --authority`.";
        output
            .print(json!({ "folders": ["admin", "monitor", "backup", "issuer", "offline"] }), text)
    }
}
