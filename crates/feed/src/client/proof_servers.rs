//! Snapshot pieces from other proof servers, for one that starts while the ledger is down.

use std::time::Duration;

use rootbook_protocol::Form;
use rootbook_rpc::{Member, Role, Route};

use super::{FeedClient, Piece};

impl FeedClient {
    /// Only a proof server gets one. It is in the open form, and its blinder means nothing. Each
    /// `attempt` begins with another server.
    pub async fn piece_of_proof_server(&self, slice: usize, attempt: usize) -> Option<Piece> {
        let (transport, roster) = (&self.0.transport, self.0.transport.roster());
        roster.named(transport.name()).filter(|own| own.role == Role::Prover)?;
        let holds = |it: &&Member| {
            it.name != transport.name() && it.slices().is_none_or(|range| range.contains(slice))
        };
        let mut holders = Vec::from_iter(roster.with_role(Role::Prover).filter(holds));
        let first = (attempt + slice).checked_rem(holders.len())?;
        holders.rotate_left(first);
        let path = Route::Piece.with(&[&Form::Open, &slice]);
        for Member { name, .. } in holders {
            if let Ok(reply) = self.get(&transport.peer(name), &path).send().await {
                let silence = Duration::from_millis(self.0.settings.request_ms);
                return Some(Piece { source: name.clone(), chunks: reply.into_stream(silence) });
            }
        }
        None
    }
}
