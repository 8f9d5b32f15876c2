//! The users' port, which asks for no certificate.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rootbook_io::{Listener, Network, Stream};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::connection::{Http, accept_all, speak_http, turn_away};
use crate::slots::{Newcomer, Slots};
use crate::{CredentialError, Limits, Refusal, Request, Response, Vitals, tls};

/// Health checks and some proxies half-close as soon as they have sent a request.
const HTTP: Http = Http { buffer_bytes: 32 * 1024, half_close: true };

/// What keeps users' tags and balances from others on the network.
#[derive(Clone, Default)]
pub enum Exposure {
    /// Plain HTTP, refused on any address but loopback.
    #[default]
    Loopback,
    /// Plain HTTP on any address, because the operator declared a proxy that ends TLS.
    BehindProxy,
    /// TLS with the operator's own certificate.
    Tls(PublicCertificate),
}

/// A chain and its key. Clones are one, so it can be renewed under a running server.
#[derive(Clone)]
pub struct PublicCertificate(Arc<Mutex<TlsAcceptor>>);

impl PublicCertificate {
    pub fn new(chain_pem: &str, key_pem: &str) -> Result<Self, CredentialError> {
        Ok(Self(Arc::new(Mutex::new(tls::public_server(chain_pem, key_pem)?))))
    }

    /// Connections under way go on.
    pub fn renew(&self, chain_pem: &str, key_pem: &str) -> Result<(), CredentialError> {
        *self.0.lock() = tls::public_server(chain_pem, key_pem)?;
        Ok(())
    }

    fn acceptor(&self) -> TlsAcceptor {
        self.0.lock().clone()
    }
}

pub struct PublicServer {
    listener: Box<dyn Listener>,
    tls: Option<PublicCertificate>,
    limits: Limits,
    vitals: Vitals,
}

impl PublicServer {
    pub async fn listen(
        network: &dyn Network,
        address: &str,
        exposure: &Exposure,
        limits: Limits,
    ) -> io::Result<Self> {
        let tls = match exposure {
            Exposure::Loopback if !is_loopback(address) => {
                return Err(io::Error::other(format!(
                    "{address} is not loopback, so it needs a certificate or a declared proxy"
                )));
            }
            Exposure::Loopback | Exposure::BehindProxy => None,
            Exposure::Tls(certificate) => Some(certificate.clone()),
        };
        let listener = crate::connection::listen(network, address).await?;
        Ok(Self { listener, tls, limits, vitals: Vitals::default() })
    }

    pub fn counting_refusals_in(self, vitals: &Vitals) -> Self {
        Self { vitals: vitals.clone(), ..self }
    }

    pub fn port(&self) -> io::Result<u16> {
        self.listener.port()
    }

    /// Where to run a task that every request waits on, for as long as this serves.
    pub fn side_runtime(&self) -> Handle {
        self.listener.side_runtime()
    }

    /// Serves until `shutdown`.
    pub async fn serve<H, F>(self, handler: H, shutdown: CancellationToken)
    where
        H: Fn(Request) -> F + Send + Sync + 'static,
        F: Future<Output = Result<Response, Refusal>> + Send + 'static,
    {
        let Self { listener, tls, limits, vitals } = self;
        let handler = Arc::new(handler);
        let serve_connection = |stream, room: Result<Newcomer, Refusal>| {
            let (tls, handler) = (tls.as_ref().map(PublicCertificate::acceptor), handler.clone());
            let vitals = vitals.clone();
            async move {
                let count = |status| vitals.count_if_refusal("public", status);
                let handler = |request| {
                    handler(request).inspect(|answer| {
                        count(answer.as_ref().map_or_else(|no| no.status, Response::status));
                    })
                };
                let stream: Box<dyn Stream> = match tls {
                    None => Box::new(stream),
                    Some(tls) => {
                        match timeout(limits.handshake_timeout(), tls.accept(stream)).await {
                            Ok(Ok(stream)) => Box::new(stream),
                            _ => return,
                        }
                    }
                };
                match room {
                    Ok(newcomer) => {
                        let newcomer = Mutex::new(Some(newcomer));
                        let handler = |request| {
                            newcomer.lock().take();
                            handler(request)
                        };
                        speak_http(stream, limits, HTTP, handler).await
                    }
                    Err(refusal) => {
                        count(refusal.status);
                        turn_away(stream, refusal).await
                    }
                }
            }
        };
        let slots = Slots::new(limits.connections, listener.room()).shared_among_users();
        accept_all(listener, slots, limits, shutdown, serve_connection).await;
    }
}

fn is_loopback(address: &str) -> bool {
    match address.parse::<SocketAddr>() {
        Ok(address) => address.ip().is_loopback(),
        Err(_) => address.rsplit_once(':').is_some_and(|(host, _)| host == "localhost"),
    }
}
