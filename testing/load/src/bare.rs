//! The floor under a proof server: its HTTP, TLS and event loops, with nothing behind them.

use std::fs;
use std::path::PathBuf;
use std::thread::available_parallelism;

use anyhow::{Context, Result};
use bytes::Bytes;
use rootbook_io::PublicTcp;
use rootbook_rpc::{Exposure, Limits, PublicCertificate, PublicServer, read_body, reply};
use tokio_util::sync::CancellationToken;

const BODY_LIMIT_BYTES: usize = 128 * 1024;

#[derive(clap::Args, Debug)]
pub struct Bare {
    /// Without a certificate, it must be on loopback
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The size of every answer. A run's `answer_bytes` over its `proofs` is a proof server's
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=16 << 20))]
    answer_bytes: u32,
    /// A proof server's own, in PEM
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
}

impl Bare {
    /// Serves until it is dropped.
    pub async fn serve(self) -> Result<()> {
        let read = |path: &PathBuf| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let exposure = match (&self.certificate, &self.key) {
            (Some(chain), Some(key)) => {
                Exposure::Tls(PublicCertificate::new(&read(chain)?, &read(key)?)?)
            }
            _ => Exposure::Loopback,
        };
        let network = PublicTcp { loops: available_parallelism()?.get() };
        let server =
            PublicServer::listen(&network, &self.listen, &exposure, Limits::default()).await?;
        eprintln!("ready on port {}", server.port()?);
        // Static, or every answer would change a count that all the cores share.
        let answer = Bytes::from_static(vec![0; self.answer_bytes as usize].leak());
        let handler = move |request| {
            let answer = answer.clone();
            async move { read_body(request, BODY_LIMIT_BYTES).await.map(|_| reply::bytes(answer)) }
        };
        server.serve(handler, CancellationToken::new()).await;
        Ok(())
    }
}
