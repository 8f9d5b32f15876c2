//! Calls to one server, over connections that are kept for the next call.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Channel, Either, Full};
use hyper::{Request, Uri, body::Bytes, client::conn::http1};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, ConfigBuilder, RootCertStore,
        client::WantsClientCert,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    },
};

use super::roster_file;

pub const JSON: &str = "application/json";
pub const BINARY: &str = "application/octet-stream";

/// One of a known length, or one in chunked transfer encoding.
pub type Body = Either<Full<Bytes>, Channel<Bytes, io::Error>>;
type Connection = http1::SendRequest<Body>;

pub fn whole(bytes: impl Into<Bytes>) -> Body {
    Either::Left(Full::new(bytes.into()))
}

pub struct Server {
    pub name: String,
    route: Route,
    idle: Mutex<Vec<Connection>>,
}

enum Route {
    Plain(String),
    Public(String, ServerName<'static>, Arc<ClientConfig>),
    /// The folder is read for each new connection, since nodes move and certificates change.
    /// A removed node is called at the address that it first had.
    Member(String, ServerName<'static>, PathBuf),
}

pub struct Reply {
    pub status: u16,
    pub body: Bytes,
}

impl Server {
    pub fn member(name: &str, address: String, keys: &Path) -> Result<Self> {
        Ok(Self::new(name, Route::Member(address, name.to_owned().try_into()?, keys.into())))
    }

    pub fn public(name: &str, url: &str, keys: &Path) -> Result<Self> {
        let url: Uri = url.parse()?;
        let address = url.authority().context("a URL has no host")?;
        let route = if url.scheme_str() == Some("https") {
            let config = trusting_the_authority(keys)?.with_no_client_auth();
            Route::Public(address.to_string(), address.host().to_owned().try_into()?, config.into())
        } else {
            Route::Plain(address.to_string())
        };
        Ok(Self::new(name, route))
    }

    fn new(name: &str, route: Route) -> Self {
        Self { name: name.into(), route, idle: Mutex::default() }
    }

    pub async fn get(&self, path: &str, limit_ms: u64) -> Result<Bytes> {
        let reply = self.call(Request::get(path), whole(""), limit_ms).await?;
        ensure!(reply.status == 200, "status {}", reply.status);
        Ok(reply.body)
    }

    pub async fn call(
        &self,
        request: hyper::http::request::Builder,
        body: Body,
        limit_ms: u64,
    ) -> Result<Reply> {
        let is_chunked = matches!(body, Either::Right(_));
        let request = request.header("host", &self.name).body(body)?;
        timeout(Duration::from_millis(limit_ms), async {
            let mut connection = self.connection().await?;
            let response = connection.send_request(request).await?;
            let status = response.status().as_u16();
            let body = response.collect().await?.to_bytes();
            // A refusal may have come while the body was still being sent.
            if !is_chunked || status == 200 {
                self.idle.lock().expect("no holder panics").push(connection);
            }
            Ok(Reply { status, body })
        })
        .await?
    }

    async fn connection(&self) -> Result<Connection> {
        let take_idle = || self.idle.lock().expect("no holder panics").pop();
        while let Some(mut connection) = take_idle() {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let (stream, name, config) = match &self.route {
            Route::Plain(address) => return speak_http(dial(address).await?).await,
            Route::Public(address, name, config) => (dial(address).await?, name, config.clone()),
            Route::Member(first, name, keys) => {
                let listed = roster_file::address_of(&self.name, keys)?;
                let stream = dial(listed.as_ref().unwrap_or(first)).await?;
                let config = trusting_the_authority(keys)?.with_client_auth_cert(
                    vec![CertificateDer::from_pem_file(keys.join("cert.pem"))?],
                    PrivateKeyDer::from_pem_file(keys.join("key.pem"))?,
                )?;
                (stream, name, config.into())
            }
        };
        speak_http(TlsConnector::from(config).connect(name.clone(), stream).await?).await
    }
}

async fn dial(address: &str) -> Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

fn trusting_the_authority(keys: &Path) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(keys.join("ca.pem"))? {
        roots.add(certificate?)?;
    }
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    Ok(builder.with_safe_default_protocol_versions()?.with_root_certificates(roots))
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Connection> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(driver);
    Ok(connection)
}
