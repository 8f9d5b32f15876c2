//! Every connection between members goes through a proxy on loopback, which can hold it up.
//!
//! Each member's `addresses.toml` gives it addresses of its own for the others, so a proxy knows both ends.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;

use anyhow::Result;
use rootbook_admin::Cluster;
use rootbook_rpc::{Member, Roster};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A sender's name, and a receiver's.
pub type Link = (String, String);

/// How many faults are cutting each link.
type Cuts = BTreeMap<Link, watch::Sender<u32>>;

#[derive(Default)]
pub struct Links {
    cuts: Cuts,
    /// By dialler, the proxy that stands for each other member.
    addresses: BTreeMap<String, BTreeMap<String, String>>,
    proxies: JoinSet<()>,
}

impl Links {
    /// Puts a proxy on each link that has none yet, and writes every member's addresses.
    pub fn interpose(&mut self, cluster: &Cluster, roster: &Roster) -> Result<()> {
        for dialler in roster.members().iter().map(|member| &member.name) {
            let addresses = self.addresses.entry(dialler.clone()).or_default();
            addresses.retain(|name, _| roster.named(name).is_some());
            for Member { name, address, .. } in roster.members() {
                let Some(target) = address.clone() else { continue };
                if name == dialler || addresses.contains_key(name) {
                    continue;
                }
                let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
                listener.set_nonblocking(true)?;
                addresses.insert(name.clone(), listener.local_addr()?.to_string());
                let [outward, back] = [(dialler, name), (name, dialler)].map(|(from, to)| {
                    self.cuts.entry((from.clone(), to.clone())).or_default().subscribe()
                });
                self.proxies.spawn(proxy(TcpListener::from_std(listener)?, target, outward, back));
            }
            // By a rename, since the member may be reading it.
            let file = cluster.path().join(dialler).join("addresses.toml");
            fs::write(file.with_extension("new"), toml::to_string(addresses)?)?;
            fs::rename(file.with_extension("new"), file)?;
        }
        Ok(())
    }

    /// As on a real network, nothing is refused or closed. Bytes wait, and arrive late after it.
    pub fn cut(&self, links: Vec<Link>) -> Cut {
        let gates = Vec::from_iter(links.iter().filter_map(|link| self.cuts.get(link).cloned()));
        gates.iter().for_each(|gate| gate.send_modify(|cuts| *cuts += 1));
        Cut(gates)
    }
}

/// Dropping it heals the links.
#[must_use]
pub struct Cut(Vec<watch::Sender<u32>>);

impl Drop for Cut {
    fn drop(&mut self) {
        self.0.iter().for_each(|gate| gate.send_modify(|cuts| *cuts -= 1));
    }
}

type Gate = watch::Receiver<u32>;

async fn proxy(listener: TcpListener, target: String, outward: Gate, back: Gate) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((near, _)) = listener.accept().await else { continue };
        while connections.try_join_next().is_some() {}
        connections.spawn(connect(near, target.clone(), outward.clone(), back.clone()));
    }
}

async fn connect(
    mut near: TcpStream,
    target: String,
    mut outward: Gate,
    mut back: Gate,
) -> Result<()> {
    // A TCP handshake needs both directions.
    outward.wait_for(|&cuts| cuts == 0).await?;
    back.wait_for(|&cuts| cuts == 0).await?;
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
    tokio::try_join!(pump(near_in, far_out, outward), pump(far_in, near_out, back)).map(drop)
}

async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut gate: Gate) -> Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let read = from.read(&mut buffer).await;
        gate.wait_for(|&cuts| cuts == 0).await?;
        match read? {
            0 => return Ok(to.shutdown().await?),
            count => to.write_all(&buffer[..count]).await?,
        }
    }
}
