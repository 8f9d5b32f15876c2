//! One user's connection to a proof server.
//!
//! The client library spends as much on a call as the server does, so a generator that used it would
//! measure itself. This writes a request and reads its answer, in one task and one buffer.

use std::io::Write;
use std::time::Duration;

use rootbook_io::Stream;
use rootbook_rpc::{CallError, Peer, Refusal, StatusCode, reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 4096;
const MOST_HEADERS: usize = 32;
const ANSWER_LIMIT_BYTES: usize = 16 << 20;

pub struct Connection {
    peer: Peer,
    stream: Option<Box<dyn Stream>>,
    buffer: Vec<u8>,
    /// Of the bodies since [`Self::take_answer_bytes`].
    answer_bytes: u64,
}

struct Head {
    status: StatusCode,
    bytes: usize,
    body_bytes: usize,
}

impl Connection {
    pub fn new(peer: Peer) -> Self {
        Self { peer, stream: None, buffer: Vec::new(), answer_bytes: 0 }
    }

    /// The next call has a new connection, with a full handshake if the server has TLS.
    pub fn hang_up(&mut self) {
        self.stream = None;
    }

    pub fn take_answer_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.answer_bytes)
    }

    /// A POST if there is a `body`, and otherwise a GET. Both ask for the binary form.
    pub async fn call(&mut self, path: &str, body: &[u8]) -> Result<&[u8], CallError> {
        let called = timeout(TIMEOUT, async {
            // The server may have closed a connection that lay idle.
            if let Some(stream) = self.stream.take()
                && let Ok(head) = self.exchange(stream, path, body).await
            {
                return Ok(head);
            }
            let stream = Box::pin(self.peer.dial_as_newcomer()).await;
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
        buffer.clear();
        write!(
            buffer,
            "{method} {base}{path} HTTP/1.1\r\nhost: {host}\r\n{form}: {}\r\ncontent-length: {}\r\n\r\n",
            reply::BINARY,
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
