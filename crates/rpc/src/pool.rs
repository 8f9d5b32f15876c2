//! The idle connections to one server.

use std::collections::VecDeque;
use std::time::Duration;

use hyper::client::conn::http1::SendRequest;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Body;
use crate::revocable::Revoked;

/// Well under a server's idle time-out, so that we never send into a connection as it closes.
const IDLE_LIFETIME: Duration = Duration::from_secs(15);

/// Closes when dropped.
pub(crate) struct Connection {
    pub(crate) sender: SendRequest<Body>,
    pub(crate) revoked: Revoked,
    pub(crate) _driver: AbortOnDropHandle<()>,
}

/// Idle connections, the longest idle first.
#[derive(Default)]
pub(crate) struct Pool(Mutex<VecDeque<(Instant, Connection)>>);

impl Pool {
    /// The warmest connection, so that those left over from a burst age out.
    pub(crate) fn take(&self) -> Option<Connection> {
        let now = Instant::now();
        let mut idle = self.0.lock();
        while idle.pop_front_if(|(since, _)| now - *since > IDLE_LIFETIME).is_some() {}
        idle.pop_back().map(|(_, connection)| connection)
    }

    pub(crate) fn put(&self, connection: Connection) {
        self.0.lock().push_back((Instant::now(), connection));
    }

    pub(crate) fn clear(&self) {
        self.0.lock().clear();
    }
}
