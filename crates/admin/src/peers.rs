//! An auditor's `[peers]`, and how it and they stand.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_follower::auditor::{Board, PeerStanding, PeerState, Peers, STANDING_FILE, Standing};
use rootbook_io::{Disk, ReadOnlyDisk};
use rootbook_objects::{Access, Location};
use rootbook_protocol::{BatchNumber, Root};
use rootbook_replica::EVIDENCE_FILE;
use rootbook_rpc::{Peer, State};
use serde::Serialize;

use crate::config::{Config, PeersSection};
use crate::folder::Folder;
use crate::{Heads, Platform, fields, plain_port};

impl PeersSection {
    /// It binds the port, and asks no peer or bucket anything. A relative folder is under `folder`.
    pub async fn open(&self, platform: &Arc<dyn Platform>, folder: &Folder) -> Result<Peers> {
        // Threads of their own, so that a folder that hangs holds up no batch.
        let access = || anyhow::Ok(Access::from_environment(&folder.path, platform.workers(1)?));
        let bucket = |place: &Location| {
            ensure!(!matches!(place, Location::Etcd(_)), "give an address, a bucket or a folder");
            platform.objects(place, &access()?)
        };
        let board =
            |place: &str| match place.starts_with("http://") || place.starts_with("https://") {
                true => Ok(Board::Web(Peer::public(platform.network(), place, None)?)),
                false => bucket(&place.parse()?).map(Board::Bucket),
            };
        let mut peers = Peers::default();
        for (name, place) in &self.watch {
            let board = board(place).with_context(|| format!("`peers.watch.{name}`"))?;
            peers.watched.push((name.clone(), board));
        }
        if let Some(place) = &self.publish {
            peers.bucket = Some(bucket(place).context("`peers.publish`")?);
            place.make(&access()?).await.context("`peers.publish`")?;
        }
        if let Some(address) = &self.listen {
            fields::check_address("peers.listen", address)?;
            peers.port = Some(plain_port(address).await.context("`peers.listen`")?);
        }
        Ok(peers)
    }
}

/// From an auditor's own folder, with no word from the exchange.
#[derive(Serialize)]
pub struct AuditorStatus {
    pub name: String,
    pub state: State,
    pub detail: Option<String>,
    pub batch: Option<BatchNumber>,
    pub root: Option<Root>,
    pub time_ms: Option<u64>,
    pub peers: Vec<PeerStanding>,
}

impl AuditorStatus {
    pub fn read(path: &Path, data: Option<&Path>) -> Result<Self> {
        let folder = Folder::at(path.to_owned()).with_data(data);
        let head = Heads::read(folder.clone())?.recent().last().map(|signed| signed.header);
        let config = Config::read(&folder)?;
        let is_running = match ReadOnlyDisk::lock(&folder.data()) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => true,
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => false,
        };
        let saved = ReadOnlyDisk::unlocked(&folder.data()).read(STANDING_FILE)?;
        let saved = saved.and_then(|bytes| serde_json::from_slice::<Standing>(&bytes).ok());
        let unheard = || {
            let names = config.peers.iter().flat_map(|peers| peers.watch.keys());
            names.map(|name| PeerStanding::unheard(name)).collect()
        };
        let Standing { mut state, mut detail, mut peers } = saved.unwrap_or_else(|| Standing {
            state: State::Joining,
            detail: None,
            peers: unheard(),
        });
        // The file lags by a second, and on a full disk for good.
        if crate::files::is_there(&folder.data().join(EVIDENCE_FILE))? {
            detail = detail.filter(|_| state == State::Halted);
            state = State::Halted;
        } else if !is_running {
            (state, detail) = (State::Down, None);
        }
        for peer in peers.iter_mut().filter(|it| !is_running && it.state != PeerState::Contradicted)
        {
            peer.state = PeerState::Unknown;
            peer.detail = Some("this auditor is not running".into());
        }
        Ok(Self {
            name: config.name,
            state,
            detail,
            batch: head.map(|it| it.batch),
            root: head.map(|it| it.post_root),
            time_ms: head.map(|it| it.time_ms),
            peers,
        })
    }
}
