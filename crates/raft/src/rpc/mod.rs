//! Calls between voters, on the node's one port.
//!
//! Entries flow over one pipelined stream, and pings over another. Everything else is a plain
//! request, which has a connection to itself. So nothing waits behind a batch.

mod admit;
pub mod bursts;
pub mod frame;
pub mod messages;
mod patience;
pub mod pipeline;
mod server;
pub mod spares;

use std::io;
use std::time::Duration;

use rootbook_rpc::{Body, Peer, Route};
use tokio_util::io::StreamReader;

use self::messages::Question;
use crate::log::Logged;

/// Gives up after `patience` without a byte from the peer.
pub async fn ask<Q: Question>(
    peer: &Peer,
    question: Q,
    patience: Duration,
) -> io::Result<Q::Answer> {
    Ok(ask_for_entries(peer, question, None, patience).await?.0)
}

pub async fn ask_for_entries<Q: Question>(
    peer: &Peer,
    question: Q,
    header: Option<(&'static str, String)>,
    patience: Duration,
) -> io::Result<(Q::Answer, Vec<Logged>)> {
    let body = Body::joined(frame::encode(&question, &[]));
    let call = peer.post(&Route::RaftMessage.with(&[&Q::ROUTE]), body).repeatable();
    let call = header.into_iter().fold(call, |call, (name, value)| call.header(name, value));
    let reply = call.timeout(patience).send().await.map_err(io::Error::other)?;
    let mut body = StreamReader::new(reply.into_stream(patience));
    let answer = frame::read(&mut body).await?;
    // The connection is used again only if its reply was read to the end.
    tokio::io::copy_buf(&mut body, &mut tokio::io::sink()).await?;
    Ok(answer)
}
