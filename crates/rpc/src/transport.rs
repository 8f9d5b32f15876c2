//! One member's identity, its view of the roster, and the handshakes that rest on them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::trace::Tracer;
use rootbook_io::{Network, Stream};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::guarded::Guarded;
use crate::pool::Pool;
use crate::{Counter, RecordSync, Response, Route};
use crate::{CredentialError, Credentials, Member, NodeKey, Role, Roster, RosterSync, Vitals, tls};
use bytes::Bytes;

/// rustls asks its socket for 4 KiB at a time, which would be 600 system calls a batch.
const READ_AHEAD_BYTES: usize = 128 * 1024;
const WRITE_AHEAD_BYTES: usize = 256 * 1024;

/// Cheap to clone. Clones share the roster and the idle connections.
#[derive(Clone)]
pub struct Transport {
    shared: Arc<Shared>,
    pins_keys: bool,
    listen_address: Option<Arc<str>>,
}

struct Shared {
    network: Arc<dyn Network>,
    name: String,
    security: Mutex<Security>,
    /// Each that it has shown, since a connection keeps the one that it was made with.
    keys: Mutex<BTreeMap<[u8; 32], NodeKey>>,
    roster: watch::Sender<Arc<Roster>>,
    pools: Mutex<BTreeMap<String, Arc<Pool>>>,
    vitals: Vitals,
    roster_sync: RosterSync,
    record_sync: RecordSync,
    key_requests: Counter<(Route, Bytes), Response>,
}

#[derive(Clone)]
enum Security {
    /// With this member's public key.
    Mutual(TlsAcceptor, tls::Connectors, [u8; 32]),
    /// The public key that this member states.
    Stated([u8; 32]),
    Plain,
}

impl Security {
    fn mutual(credentials: &Credentials) -> Result<Self, CredentialError> {
        let (acceptor, connector) = tls::mutual(credentials, std::time::SystemTime::now)?;
        Ok(Self::Mutual(acceptor, connector, NodeKey::from_pem(&credentials.key_pem)?.public()))
    }

    fn stated(credentials: &Credentials) -> Result<Self, CredentialError> {
        // What TLS would refuse is refused here too.
        Self::mutual(credentials)?;
        Ok(Self::Stated(NodeKey::from_pem(&credentials.key_pem)?.public()))
    }
}

impl Transport {
    /// Mutual TLS, as the member `name`.
    pub fn tls(
        network: Arc<dyn Network>,
        name: &str,
        credentials: &Credentials,
        roster: Roster,
    ) -> Result<Self, CredentialError> {
        let key = NodeKey::from_pem(&credentials.key_pem);
        Ok(Self::new(network, name, Security::mutual(credentials)?, roster).with_key(key?))
    }

    /// Like [`Self::tls`] with no security: each side states its key and is believed. For
    /// simulations, which read all that is sent and must replay. No configuration leads here.
    pub fn in_the_clear(
        network: Arc<dyn Network>,
        name: &str,
        credentials: &Credentials,
        roster: Roster,
    ) -> Result<Self, CredentialError> {
        let key = NodeKey::from_pem(&credentials.key_pem);
        Ok(Self::new(network, name, Security::stated(credentials)?, roster).with_key(key?))
    }

    /// No security at all: a caller states its name and is believed. For tests, and for pipes
    /// within one process. No configuration leads here.
    pub fn plain(network: Arc<dyn Network>, name: &str, roster: Roster) -> Self {
        Self::new(network, name, Security::Plain, roster)
    }

    fn new(network: Arc<dyn Network>, name: &str, security: Security, roster: Roster) -> Self {
        let (roster, security) = (watch::Sender::new(Arc::new(roster)), Mutex::new(security));
        let shared = Shared {
            network,
            name: name.into(),
            security,
            roster,
            keys: Mutex::default(),
            pools: Mutex::default(),
            vitals: Vitals::default(),
            roster_sync: RosterSync::default(),
            record_sync: RecordSync::default(),
            key_requests: Counter::default(),
        };
        Self { shared: Arc::new(shared), listen_address: None, pins_keys: true }
    }

    fn with_key(self, key: NodeKey) -> Self {
        self.shared.keys.lock().insert(key.public(), key);
        self
    }

    /// The private half of a key that this member has shown.
    pub fn own_key(&self, public: &[u8; 32]) -> Option<NodeKey> {
        self.shared.keys.lock().get(public).cloned()
    }

    /// The same member, with a roster and connections of its own.
    pub fn with_roster(&self, roster: Roster) -> Self {
        Self::new(self.network().clone(), self.name(), self.security(), roster)
    }

    /// The same member, to whom whatever answers at a listed address will do, even a stranger. It is
    /// only for fetching what is signed, once the servers' keys or the authority have changed.
    pub fn to_anybody(&self) -> Self {
        Self { pins_keys: false, ..self.with_roster((*self.roster()).clone()) }
    }

    /// Makes [`listen`](Self::listen) bind `address`, where that is not the one that others dial.
    pub fn with_listen_address(self, address: &str) -> Self {
        Self { listen_address: Some(address.into()), ..self }
    }

    pub fn name(&self) -> &str {
        &self.shared.name
    }

    pub fn network(&self) -> &Arc<dyn Network> {
        &self.shared.network
    }

    /// What the member's port answers to probes with.
    pub fn vitals(&self) -> &Vitals {
        &self.shared.vitals
    }

    pub fn tracer(&self) -> &Tracer {
        self.shared.vitals.metrics().tracer()
    }

    pub fn roster_sync(&self) -> &RosterSync {
        &self.shared.roster_sync
    }

    pub fn record_sync(&self) -> &RecordSync {
        &self.shared.record_sync
    }

    /// The calls about this member's own keys, each with its body, for whoever keeps its folder.
    pub fn key_requests(&self) -> &Counter<(Route, Bytes), Response> {
        &self.shared.key_requests
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.shared.roster.borrow().clone()
    }

    pub fn watch_roster(&self) -> watch::Receiver<Arc<Roster>> {
        self.shared.roster.subscribe()
    }

    /// Replaces the roster. Connections from and to any member that it drops, or whose role or key
    /// it changes, are closed.
    pub fn set_roster(&self, mut roster: Roster) {
        self.shared.roster.send_modify(|now| {
            roster.awaits_first_relay = now.feed_servers().any(|it| it.role == Role::Ledger);
            *now = Arc::new(roster);
        });
    }

    pub(crate) fn note_reached(&self, member: &Member) {
        if member.role == Role::Relay && self.roster().awaits_first_relay {
            self.shared.roster.send_modify(|now| Arc::make_mut(now).awaits_first_relay = false);
        }
    }

    /// Makes later handshakes with `credentials`. Connections under way go on.
    pub fn set_credentials(&self, credentials: &Credentials) -> Result<(), CredentialError> {
        *self.shared.security.lock() = match self.security() {
            Security::Stated(_) => Security::stated(credentials)?,
            _ => Security::mutual(credentials)?,
        };
        self.clone().with_key(NodeKey::from_pem(&credentials.key_pem)?);
        Ok(())
    }

    /// Whether the roster no longer lists the key that this member shows, as after a restore.
    pub fn is_shut_out(&self) -> bool {
        match self.security() {
            Security::Mutual(.., key) | Security::Stated(key) => {
                self.roster().admit(&key).is_none()
            }
            Security::Plain => false,
        }
    }

    fn security(&self) -> Security {
        self.shared.security.lock().clone()
    }

    /// The address to bind.
    pub(crate) fn own_address(&self) -> io::Result<String> {
        match &self.listen_address {
            Some(address) => Ok(address.to_string()),
            None => Ok(self.find(self.name())?.1),
        }
    }

    pub(crate) fn pool(&self, name: &str) -> Arc<Pool> {
        self.shared.pools.lock().entry(name.into()).or_default().clone()
    }

    fn find(&self, name: &str) -> io::Result<(Member, String)> {
        let member = self.roster().named(name).cloned();
        let found = member.and_then(|member| Some((member.clone(), member.address?)));
        found.ok_or_else(|| io::Error::other(format!("the roster has no address for {name}")))
    }

    /// Ends once the roster no longer lists `member` as it did.
    pub(crate) fn revoked(&self, member: &Member) -> impl Future<Output = ()> + use<> {
        let (mut roster, member) = (self.watch_roster(), member.clone());
        async move {
            if roster.wait_for(|roster| !roster.still_admits(&member)).await.is_err() {
                // The transport is gone, so the roster will never change again.
                std::future::pending().await
            }
        }
    }

    /// The dialler's half of the handshake.
    pub(crate) async fn dial(&self, name: &str) -> io::Result<(Box<dyn Stream>, Member)> {
        let (member, address) = self.find(name)?;
        let mut stream = self.vitals().meter(self.shared.network.connect(&address).await?);
        // The authority cannot take a certificate back, but the roster can.
        let holder = |key: Option<[u8; 32]>| {
            let holder = key.and_then(|key| self.roster().admit(&key));
            let holder = holder.filter(|holder| holder.name == name);
            let holder =
                holder.or_else(|| self.roster().named(name).filter(|_| !self.pins_keys).cloned());
            let stranger = "the server's key is not the one in the roster";
            holder.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, stranger))
        };
        let connector = match self.security() {
            Security::Mutual(_, connectors, _) if self.pins_keys => connectors.under_authority,
            Security::Mutual(_, connectors, _) => connectors.to_anybody,
            Security::Stated(own) => {
                let member = holder(Some(swap_keys(&mut stream, own).await?))?;
                return Ok((Box::new(stream), member));
            }
            Security::Plain => {
                let own_name = self.name().as_bytes();
                stream.write_all(&[&[own_name.len() as u8], own_name].concat()).await?;
                return Ok((Box::new(stream), member));
            }
        };
        let server_name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
        let stream = BufReader::with_capacity(READ_AHEAD_BYTES, stream);
        let mut stream =
            connector.connect(server_name, stream).await.map_err(tls::name_a_stranger)?;
        let member = holder(tls::peer_key(stream.get_ref().1))?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_AHEAD_BYTES));
        Ok((Box::new(stream), member))
    }

    /// The listener's half of the handshake. A stranger is no member.
    pub(crate) async fn identify(
        &self,
        stream: Guarded,
    ) -> io::Result<(Box<dyn Stream>, Option<Member>)> {
        let mut stream = self.vitals().meter(stream);
        let acceptor = match self.security() {
            Security::Mutual(acceptor, ..) => acceptor,
            Security::Stated(own) => {
                let key = swap_keys(&mut stream, own).await?;
                return Ok((Box::new(stream), self.roster().admit(&key)));
            }
            Security::Plain => {
                let mut name = vec![0; stream.read_u8().await?.into()];
                stream.read_exact(&mut name).await?;
                let member = self.roster().named(&String::from_utf8_lossy(&name)).cloned();
                return Ok((Box::new(stream), member));
            }
        };
        let mut stream = acceptor.accept(Box::new(stream) as Box<dyn Stream>).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_AHEAD_BYTES));
        let key = tls::peer_key(stream.get_ref().1);
        let member = key.and_then(|key| self.roster().admit(&key));
        // Only now, or strangers who never finish a handshake could each have a buffer.
        if member.is_some() {
            let socket = stream.get_mut().0;
            let unbuffered = std::mem::replace(socket, Box::new(tokio::io::empty()));
            *socket = Box::new(BufReader::with_capacity(READ_AHEAD_BYTES, unbuffered));
        }
        Ok((Box::new(stream), member))
    }
}

async fn swap_keys(stream: &mut impl Stream, own: [u8; 32]) -> io::Result<[u8; 32]> {
    let mut theirs = [0; 32];
    stream.write_all(&own).await?;
    stream.read_exact(&mut theirs).await?;
    Ok(theirs)
}
