//! One user's connection to a proof server.
//!
//! The client library spends as much on a call as the server does, so a generator that used it would
//! measure itself. This writes a request and reads its answer, in one task and one buffer.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rootbook_io::Stream;
use rootbook_rpc::{CallError, Peer, Refusal, StatusCode, reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::distance::{Distance, Far};

const TIMEOUT: Duration = Duration::from_secs(2);
/// A far user waits for as many round trips on top.
const MOST_ROUND_TRIPS: u32 = 10;
const READ_BYTES: usize = 4096;
const MOST_HEADERS: usize = 32;
const ANSWER_LIMIT_BYTES: usize = 16 << 20;

pub struct Connection {
    peer: Peer,
    stream: Option<Box<dyn Stream>>,
    buffer: Vec<u8>,
    /// Of the bodies since [`Self::take_answer_bytes`].
    answer_bytes: u64,
    round_trips: Arc<AtomicU64>,
    is_browser: bool,
    /// Of the next connection. With none, its round trips are not counted either.
    pub distance: Option<Distance>,
}

struct Head {
    status: StatusCode,
    bytes: usize,
    body_bytes: usize,
}

impl Connection {
    /// A browser asks in JSON and takes gzip. Others ask for the binary form.
    pub fn new(peer: Peer, is_browser: bool) -> Self {
        Self {
            peer,
            stream: None,
            buffer: Vec::new(),
            answer_bytes: 0,
            round_trips: Arc::default(),
            is_browser,
            distance: None,
        }
    }

    /// The next call has a new connection, with a full handshake if the server has TLS. This one stays
    /// open for `linger`, unless the server closes it.
    pub fn hang_up_after(&mut self, linger: Duration) {
        self.buffer = Vec::new();
        if let Some(mut stream) = self.stream.take().filter(|_| !linger.is_zero()) {
            tokio::spawn(timeout(linger, async move { stream.read_u8().await }));
        }
    }

    pub fn take_round_trips(&mut self) -> u64 {
        // A connection that lingers keeps the old count.
        self.distance.map_or(0, |_| std::mem::take(&mut self.round_trips).load(Ordering::Relaxed))
    }

    pub fn take_answer_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.answer_bytes)
    }

    /// A POST if there is a `body`, and otherwise a GET.
    pub async fn call(&mut self, path: &str, body: &[u8]) -> Result<&[u8], CallError> {
        let far = self.distance.unwrap_or_default().round_trip * MOST_ROUND_TRIPS;
        let called = timeout(TIMEOUT + far, async {
            // The server may have closed a connection that lay idle.
            if let Some(stream) = self.stream.take()
                && let Ok(head) = self.exchange(stream, path, body).await
            {
                return Ok(head);
            }
            let stream = Box::pin(self.dial()).await;
            self.exchange(stream.map_err(CallError::Unreachable)?, path, body).await
        });
        let head = called.await.map_err(|_| CallError::TimedOut)??;
        let body = &self.buffer[head.bytes..];
        if !head.status.is_success() {
            return Err(Refusal::decode(head.status, body).into());
        }
        self.answer_bytes += body.len() as u64;
        Ok(body)
    }

    async fn dial(&mut self) -> std::io::Result<Box<dyn Stream>> {
        let Some(distance) = self.distance else {
            return self.peer.dial_as_newcomer(|socket| socket).await;
        };
        // TCP's own handshake.
        self.round_trips.fetch_add(1, Ordering::Relaxed);
        if !distance.round_trip.is_zero() {
            sleep(distance.round_trip).await;
        }
        let round_trips = self.round_trips.clone();
        self.peer.dial_as_newcomer(|socket| Box::new(Far::new(socket, distance, round_trips))).await
    }

    /// Keeps `stream` only once the whole answer is in the buffer.
    async fn exchange(
        &mut self,
        mut stream: Box<dyn Stream>,
        path: &str,
        body: &[u8],
    ) -> Result<Head, CallError> {
        let broken = |error: std::io::Error| CallError::Broken(error.to_string());
        let ((host, base), buffer) = (self.peer.location(), &mut self.buffer);
        let (method, form) =
            if body.is_empty() { ("GET", "accept") } else { ("POST", "content-type") };
        let (kind, coding) = match self.is_browser {
            true => (reply::JSON, "accept-encoding: gzip\r\n"),
            false => (reply::BINARY, ""),
        };
        buffer.clear();
        write!(
            buffer,
            "{method} {base}{path} HTTP/1.1\r\nhost: {host}\r\n{form}: {kind}\r\n{coding}content-length: {}\r\n\r\n",
            body.len()
        )
        .map_err(broken)?;
        buffer.extend_from_slice(body);
        stream.write_all(buffer).await.map_err(broken)?;
        stream.flush().await.map_err(broken)?;

        buffer.clear();
        loop {
            buffer.reserve(READ_BYTES);
            if stream.read_buf(buffer).await.map_err(broken)? == 0 {
                return Err(CallError::Broken("it was closed before the answer's end".into()));
            }
            if let Some(head) = Head::parse(buffer)?
                && buffer.len() >= head.bytes + head.body_bytes
            {
                self.stream = Some(stream);
                return Ok(head);
            }
        }
    }
}

impl Head {
    /// `None` until all of it has come.
    fn parse(buffer: &[u8]) -> Result<Option<Self>, CallError> {
        let malformed = |what: &dyn ToString| CallError::Malformed(what.to_string());
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(bytes) =
            response.parse(buffer).map_err(|it| malformed(&it))?
        else {
            return Ok(None);
        };
        let status = StatusCode::from_u16(response.code.unwrap_or_default());
        let length =
            response.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
        let body_bytes = length
            .and_then(|it| str::from_utf8(it.value).ok()?.parse().ok())
            .filter(|&bytes| bytes <= ANSWER_LIMIT_BYTES)
            .ok_or_else(|| malformed(&"it gives no length, or one over 16 MiB"))?;
        Ok(Some(Self { status: status.map_err(|it| malformed(&it))?, bytes, body_bytes }))
    }
}
