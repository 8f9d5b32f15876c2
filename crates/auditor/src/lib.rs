//! Replays every batch, then cosigns it or halts with evidence.
#![allow(unused)]

use rootbook_host::Host;
use rootbook_protocol::{Form, SigningKey, Trust};
use rootbook_wire::Transport;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub replica: rootbook_replica::Settings,
}

pub struct Identity {
    pub key: SigningKey,
    pub form: Form,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {}

pub async fn run(
    host: Host,
    transport: Transport,
    trust: Trust,
    identity: Identity,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    todo!()
}
