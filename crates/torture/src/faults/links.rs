//! Every connection between members goes through a proxy on loopback, which can hold it up.
//!
//! Each member's `addresses.toml` gives it addresses of its own for the others, so a proxy knows both ends.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use rootbook_cluster::Cluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A sender's name, and a receiver's.
pub type Link = (String, String);

/// How many faults are cutting each link.
type Cuts = Arc<BTreeMap<Link, watch::Sender<u32>>>;

pub struct Links {
    cuts: Cuts,
    _proxies: JoinSet<()>,
}

impl Links {
    /// Writes every member's addresses.
    pub async fn interpose(cluster: &Cluster) -> Result<Self> {
        let roster = cluster.roster()?;
        let names = || roster.members().iter().map(|member| member.name.clone());
        let links = names().flat_map(|from| names().map(move |to| (from.clone(), to)));
        let cuts: Cuts = Arc::new(links.map(|link| (link, watch::Sender::new(0))).collect());
        let mut proxies = JoinSet::new();
        for dialler in names() {
            let mut addresses = BTreeMap::new();
            for member in roster.members().iter().filter(|member| member.name != dialler) {
                let Some(target) = member.address.clone() else { continue };
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
                addresses.insert(&member.name, listener.local_addr()?.to_string());
                let outward = cuts[&(dialler.clone(), member.name.clone())].subscribe();
                let back = cuts[&(member.name.clone(), dialler.clone())].subscribe();
                proxies.spawn(proxy(listener, target, outward, back));
            }
            let text = toml::to_string(&addresses)?;
            fs::write(cluster.path().join(dialler).join("addresses.toml"), text)?;
        }
        Ok(Self { cuts, _proxies: proxies })
    }

    /// As on a real network, nothing is refused or closed. Bytes wait, and arrive late after it.
    pub fn cut(&self, links: Vec<Link>) -> Cut {
        links.iter().for_each(|link| self.cuts[link].send_modify(|cuts| *cuts += 1));
        Cut { cuts: self.cuts.clone(), links }
    }
}

/// Dropping it heals the links.
#[must_use]
pub struct Cut {
    cuts: Cuts,
    links: Vec<Link>,
}

impl Drop for Cut {
    fn drop(&mut self) {
        self.links.iter().for_each(|link| self.cuts[link].send_modify(|cuts| *cuts -= 1));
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
