//! The port of plain HTTP on which a node, or the monitor, shows how it is.

use std::net::IpAddr;

use anyhow::Result;
use rootbook_io::Tcp;
use rootbook_rpc::{Exposure, Limits, PublicServer};

use crate::Cluster;
use crate::addresses::{LOOPBACK, address, is_loopback, parse_address};
use crate::config::{Config, Monitor};
use crate::folder::Folder;

const CONNECTIONS: usize = 64;

/// Plain HTTP for anyone who can reach `address`, which the operator chose. Such a port must show
/// no tag, account or balance, and change nothing.
pub async fn plain_port(address: &str) -> std::io::Result<PublicServer> {
    let limits = Limits { connections: CONNECTIONS, ..Limits::default() };
    PublicServer::listen(&Tcp, address, &Exposure::BehindProxy, limits).await
}

pub fn assign_port(folder: &Folder, port: u16) -> Result<()> {
    let monitor = Some(Monitor { listen: address(LOOPBACK, port) });
    Config { monitor, ..Config::read(folder)? }.write(folder)
}

impl Cluster {
    /// Where this machine reaches a node's `monitor.listen`, going by its folder here.
    pub fn monitor_address(&self, name: &str) -> Option<String> {
        let config = Config::read(&self.folder(name)).ok()?;
        let listen = config.monitor?.listen;
        let (bound, port) = parse_address(&listen).ok()?;
        if bound.parse().is_ok_and(|bound: IpAddr| bound.is_unspecified()) {
            return Some(address(&config.host, port));
        }
        (!is_loopback(bound) || is_loopback(&config.host)).then_some(listen)
    }
}
