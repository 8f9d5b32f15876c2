//! Answering from an open auditor's [own history](crate::Recorder), with no other node.
//!
//! The folder is served over pipes in memory, as a relay and a proof server would serve it. So the
//! answers take the code, and get every check against signed headers, that the exchange's do.

use std::io;
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use rootbook_feed::{Archive, Chunks, CosignatureStore, FeedServer, LiveTrust, Pieces, Sources};
use rootbook_io::{Disk, Host, Pipes, Workers};
use rootbook_protocol::Form;
use rootbook_rpc::{Member, Refusal, Role, Roster, Transport};
use tokio_util::sync::CancellationToken;

use crate::past::Past;
use crate::pins::Pins;

impl Past {
    /// Reads `data` as it is now and writes nothing, so the auditor may be running. `None` if it
    /// holds no history. Its tasks last as long as the runtime.
    pub async fn offline(
        data: Arc<dyn Disk>,
        workers: Arc<dyn Workers>,
        trust: LiveTrust,
    ) -> io::Result<Option<Self>> {
        let host = Host { disk: data, ..Self::diskless(workers.clone()) };
        let archive = Archive::open(&host, Default::default()).await?;
        let Some(head) = archive.head() else { return Ok(None) };
        let cosignatures = CosignatureStore::open(&host, trust.clone(), Default::default()).await?;
        let feed =
            FeedServer::new(&host, archive, cosignatures, Arc::new(NoPieces), Default::default());
        let pins = Pins::open(&host, trust.clone()).await?;

        let [feed_end, pins_end, own_end] = joined_in_memory();
        let answer_feed = move |caller, request| {
            let feed = feed.clone();
            async move { feed.handle(caller, request).await }
        };
        let answer_pins = move |caller, request| {
            let pins = pins.clone();
            async move { pins.handle(caller, request).await }
        };
        tokio::spawn(feed_end.listen().await?.serve(answer_feed, CancellationToken::new()));
        tokio::spawn(pins_end.listen().await?.serve(answer_pins, CancellationToken::new()));
        let feed = (Sources::OwnHistory, Default::default());
        let past = Self::on(&Self::diskless(workers), own_end, trust, feed);
        Ok(Some(Self { last_kept: Some(head.batch()), ..past }))
    }
}

/// They need no TLS, since nothing outside this process can reach a pipe.
fn joined_in_memory() -> [Transport; 3] {
    let member = |name: &str, role, key| Member {
        name: name.into(),
        role,
        key: [key; 32],
        address: (role != Role::OpenAuditor).then(|| format!("{name}:1")),
        public_url: None,
        part: None,
    };
    let members = [
        member("own-archive", Role::Relay, 1),
        member("own-pins", Role::Prover, 2),
        member("reader", Role::OpenAuditor, 3),
    ];
    let roster = Roster::new(members.to_vec()).expect("the names and keys differ");
    let pipes = Arc::new(Pipes::default());
    members.map(|member| Transport::plain(pipes.clone(), &member.name, roster.clone()))
}

/// Every base is a pin.
struct NoPieces;

impl Pieces for NoPieces {
    fn piece(&self, _: Form, _: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        Box::pin(ready(Err(Refusal::gone("an auditor's history has no snapshot"))))
    }
}
