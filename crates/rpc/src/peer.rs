//! A server to call, which is a member or a public port, and how it is dialled.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use http::Uri;
use hyper::client::conn::http1::{self};
use hyper_util::rt::TokioIo;
use rootbook_io::{Network, Stream};
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

use crate::Role;
use crate::pool::{Connection, Pool};
use crate::{Transport, tls};

/// Cheap to clone. Each call under way has a connection to itself, so none waits behind another.
#[derive(Clone)]
pub struct Peer {
    name: Arc<str>,
    target: Target,
    pub(crate) pool: Arc<Pool>,
}

#[derive(Clone)]
enum Target {
    Member(Transport),
    Public(Arc<Site>),
}

struct Site {
    network: Arc<dyn Network>,
    address: String,
    authority: String,
    /// Where a proxy mounts the API, without a closing slash.
    base_path: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Transport {
    /// The member `name`, looked up in the roster at each dial.
    pub fn peer(&self, name: &str) -> Peer {
        Peer::new(name, Target::Member(self.clone()), self.pool(name))
    }

    /// Every other member that has `role` now.
    pub fn peers(&self, role: Role) -> Vec<Peer> {
        let roster = self.roster();
        let others = roster.with_role(role).filter(|member| member.name != self.name());
        others.map(|member| self.peer(&member.name)).collect()
    }
}

impl Peer {
    fn new(name: &str, target: Target, pool: Arc<Pool>) -> Self {
        Self { name: name.into(), target, pool }
    }

    /// `None` for a public server.
    pub(crate) fn transport(&self) -> Option<&Transport> {
        match &self.target {
            Target::Member(transport) => Some(transport),
            Target::Public(_) => None,
        }
    }

    /// A public server at an `http` or `https` URL. Its certificate must come from `authority_pem`,
    /// or without one, from an authority that the operating system trusts.
    pub fn public(
        network: Arc<dyn Network>,
        url: &str,
        authority_pem: Option<&str>,
    ) -> io::Result<Self> {
        // Errors show the name, and a user's link has their proof key after the `#`.
        let url = url.split_once('#').map_or(url, |(server, _)| server);
        let invalid = || io::Error::other(format!("{url:?} is not an http:// or https:// URL"));
        let uri: Uri = url.parse().map_err(|_| invalid())?;
        let host = uri.host().ok_or_else(invalid)?;
        // `Uri` takes a port that it cannot read for no port at all.
        let authority = uri.authority().map_or("", |it| it.as_str().trim_end_matches(':'));
        if uri.port().is_none() && !authority.ends_with(host) {
            return Err(io::Error::other(format!("the port in {url:?} is not 0 to 65535")));
        }
        let (default_port, tls) = match uri.scheme_str() {
            Some("http") => (80, None),
            Some("https") => {
                let connector = tls::public_client(authority_pem).map_err(io::Error::other)?;
                let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
                (443, Some((connector, name.map_err(|_| invalid())?)))
            }
            _ => return Err(invalid()),
        };
        let site = Site {
            network,
            address: format!("{host}:{}", uri.port_u16().unwrap_or(default_port)),
            authority: uri.port().map_or(host.into(), |port| format!("{host}:{port}")),
            base_path: uri.path().trim_end_matches('/').into(),
            tls,
        };
        Ok(Self::new(url, Target::Public(Arc::new(site)), Arc::default()))
    }

    /// The member's name, or the public URL.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The same server, over connections that no other `Peer` uses.
    pub fn dedicated(&self) -> Self {
        Self { pool: Arc::default(), ..self.clone() }
    }

    /// A bare stream to a public server, after a full handshake if it has TLS. All of it passes
    /// `through` what is made of the socket.
    pub async fn dial_as_newcomer(
        &self,
        through: impl FnOnce(Box<dyn Stream>) -> Box<dyn Stream>,
    ) -> io::Result<Box<dyn Stream>> {
        match &self.target {
            Target::Public(site) => site.dial(through).await,
            Target::Member(_) => Err(io::Error::other("a member is no public server")),
        }
    }

    /// The `Host` header, and what goes before every path.
    pub fn location(&self) -> (&str, &str) {
        match &self.target {
            Target::Member(_) => (&self.name, ""),
            Target::Public(site) => (&site.authority, &site.base_path),
        }
    }

    pub(crate) async fn connect(&self) -> io::Result<Connection> {
        let (stream, revoked): (_, BoxFuture<'static, ()>) = match &self.target {
            Target::Member(transport) => {
                let (stream, member) = transport.dial(&self.name).await?;
                transport.note_reached(&member);
                (stream, transport.revoked(&member).boxed())
            }
            Target::Public(site) => (site.dial(|socket| socket).await?, pending().boxed()),
        };
        let (sender, driver) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        let revoked = revoked.shared();
        let ended = revoked.clone();
        let driver = tokio::spawn(async move {
            tokio::select! {
                biased;
                () = ended => {}
                // The call under way learns of a failure through its own future.
                _ = driver.with_upgrades() => {}
            }
        });
        Ok(Connection { sender, revoked, _driver: AbortOnDropHandle::new(driver) })
    }
}

impl Site {
    async fn dial(
        &self,
        through: impl FnOnce(Box<dyn Stream>) -> Box<dyn Stream>,
    ) -> io::Result<Box<dyn Stream>> {
        let stream = through(self.network.connect(&self.address).await?);
        match &self.tls {
            Some((connector, name)) => Ok(Box::new(connector.connect(name.clone(), stream).await?)),
            None => Ok(stream),
        }
    }
}
