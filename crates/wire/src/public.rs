//! The users' port, which asks for no certificate.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use rootbook_host::{Listener, Network, Stream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::connection::{accept_all, speak_http, turn_away};
use crate::{Limits, Refusal, Request, Response, tls};

const BUFFER_BYTES: usize = 32 * 1024;

/// What keeps users' tags and balances from others on the network.
#[derive(Clone, Default)]
pub enum Exposure {
    /// Plain HTTP, refused on any address but loopback.
    #[default]
    Loopback,
    /// Plain HTTP on any address, because the operator declared a proxy that ends TLS.
    BehindProxy,
    /// TLS with the operator's own certificate.
    Tls { chain_pem: String, key_pem: String },
}

pub struct PublicServer {
    listener: Box<dyn Listener>,
    tls: Option<TlsAcceptor>,
    limits: Limits,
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
            Exposure::Tls { chain_pem, key_pem } => {
                Some(tls::public_server(chain_pem, key_pem).map_err(io::Error::other)?)
            }
        };
        Ok(Self { listener: crate::transport::listen(network, address).await?, tls, limits })
    }

    pub fn port(&self) -> io::Result<u16> {
        self.listener.port()
    }

    /// Serves until `shutdown`.
    pub async fn serve<H, F>(self, handler: H, shutdown: CancellationToken)
    where
        H: Fn(Request) -> F + Send + Sync + 'static,
        F: Future<Output = Result<Response, Refusal>> + Send + 'static,
    {
        let Self { listener, tls, limits } = self;
        let handler = Arc::new(handler);
        let attend = |stream, room: Result<(), Refusal>| {
            let (tls, handler) = (tls.clone(), handler.clone());
            async move {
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
                    Ok(()) => speak_http(stream, limits, BUFFER_BYTES, &*handler).await,
                    Err(refusal) => turn_away(stream, refusal).await,
                }
            }
        };
        accept_all(listener, limits, shutdown, attend).await;
    }
}

fn is_loopback(address: &str) -> bool {
    match address.parse::<SocketAddr>() {
        Ok(address) => address.ip().is_loopback(),
        Err(_) => address.rsplit_once(':').is_some_and(|(host, _)| host == "localhost"),
    }
}
