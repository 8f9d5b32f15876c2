//! Looking up host names, when that may take longer than the call that needs the answer.
//!
//! With the first name server down, every look-up takes 5 s and most calls have less. So a look-up
//! outlives its caller, and its answer serves the next call whose own look-up is slow.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::time::timeout;

/// How long a look-up may take before the last answer is used in its place.
const HEAD_START: Duration = Duration::from_millis(100);

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;

/// By `host:port`.
pub struct Names(Mutex<BTreeMap<String, Name>>);

#[derive(Default)]
struct Name {
    /// None if the last look-up failed.
    last: Option<Vec<SocketAddr>>,
    under_way: Option<Shared<oneshot::Receiver<Found>>>,
}

impl Names {
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// `look_up` blocks. One at a time runs for each address, on a thread of its own.
    pub async fn resolve(
        &'static self,
        address: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.parse() {
            return Ok(vec![numeric]);
        }
        let (under_way, last) = {
            let mut names = self.0.lock();
            let name = names.entry(address.to_owned()).or_default();
            let under_way = match name.under_way.clone() {
                Some(under_way) => under_way,
                None => name.under_way.insert(self.begin(address, look_up)?.shared()).clone(),
            };
            (under_way, name.last.clone())
        };
        let found = match last {
            Some(last) => timeout(HEAD_START, under_way).await.unwrap_or(Ok(Ok(last))),
            None => under_way.await,
        };
        found.map_err(io::Error::other)?.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn begin(
        &'static self,
        address: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<oneshot::Receiver<Found>> {
        let (address, (sender, receiver)) = (address.to_owned(), oneshot::channel());
        thread::Builder::new().name("look-up".into()).spawn(move || {
            let found = look_up(&address).map_err(Arc::new);
            self.0.lock().insert(address, Name { last: found.clone().ok(), under_way: None });
            let _callers_may_be_gone = sender.send(found);
        })?;
        Ok(receiver)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_look_up_that_outlasts_its_call_serves_the_next_until_a_newer_one_ends() {
        static NAMES: Names = Names::new();
        let at = |port| vec![SocketAddr::from(([127, 0, 0, 1], port))];
        let held = || {
            let (answer, answered) = mpsc::channel();
            (answer, NAMES.resolve("db:1", move |_| answered.recv().map_err(io::Error::other)))
        };
        let until_it_ends = async || {
            let under_way = NAMES.0.lock()["db:1"].under_way.clone();
            futures::future::OptionFuture::from(under_way).await;
        };
        let (first, given_up) = held();
        assert!(given_up.now_or_never().is_none());
        first.send(at(1)).unwrap();
        until_it_ends().await;

        let (second, slow) = held();
        assert_eq!(timeout(Duration::from_secs(20), slow).await.unwrap().unwrap(), at(1));
        second.send(at(2)).unwrap();
        until_it_ends().await;
        let (_third, slow) = held();
        assert_eq!(slow.await.unwrap(), at(2));
    }
}
