//! Auditors watching each other, by ways that the exchange has no part in.
//!
//! Each publishes a [`Bulletin`] and reads its peers'. A header there that differs from its own makes
//! evidence of a fork. That, and a peer's evidence, is judged as a relay's is. `journal/auditors-peers.md`
//! has the design.

mod board;
mod bulletin;
mod publishing;
mod standing;
mod watching;

use std::sync::Arc;

use futures::future::join_all;
use rootbook_objects::Objects;
use rootbook_protocol::Evidence;
use rootbook_rpc::PublicServer;
use tokio::sync::{mpsc, watch};

pub use self::board::Board;
pub use self::bulletin::Bulletin;
pub use self::standing::{PeerStanding, PeerState, STANDING_FILE, Standing};
use crate::auditor::outbox::Outbox;

/// By default an auditor publishes nowhere, and watches nobody.
#[derive(Default)]
pub struct Peers {
    pub port: Option<PublicServer>,
    pub bucket: Option<Arc<dyn Objects>>,
    /// By their names in the trust file.
    pub watched: Vec<(String, Board)>,
}

impl Peers {
    /// It never ends. Evidence that holds goes to `halt`.
    pub(super) async fn run(self, outbox: &Outbox, halt: mpsc::Sender<Evidence>) {
        let Self { port, bucket, watched } = self;
        let unheard = watched.iter().map(|(name, _)| PeerStanding::unheard(name));
        let standings = watch::Sender::new(Vec::from_iter(unheard));
        let mut watching = Vec::new();
        for (place, (name, board)) in watched.iter().enumerate() {
            let standings = &standings;
            let show = move |now| standings.send_modify(|all| all[place] = now);
            watching.push(watching::watch(outbox, name, board, &halt, show));
        }
        tokio::join!(
            biased;
            publishing::publish(outbox, port, bucket),
            join_all(watching),
            standing::keep(outbox, standings.subscribe()),
        );
    }
}
