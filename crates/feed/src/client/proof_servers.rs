//! Snapshot pieces from other proof servers, for one that starts while the ledger is down.

use std::time::Duration;

use rootbook_protocol::Form;
use rootbook_rpc::{Member, Role, Route};
use tokio::time::sleep;

use super::{FeedClient, FeedError, Piece};

/// In stalls. That is longer than one silent source takes to fail.
const LONGEST_PATIENCE: usize = 4;

impl FeedClient {
    /// As [`Self::piece`], but a proof server takes another's if the feed has none, or is late. Says
    /// whether it did, since the blinder then means nothing.
    pub async fn any_piece(
        &self,
        form: Form,
        slice: usize,
        attempt: usize,
    ) -> Result<(Piece, bool), FeedError> {
        // It varies, so that a server with useless pieces cannot always come before a slow feed.
        let patience = self.stall() * (1 + attempt % LONGEST_PATIENCE) as u32;
        let of_server = async {
            sleep(patience).await;
            self.piece_of_proof_server(slice, attempt).await
        };
        let refusal = tokio::select! {
            biased;
            answer = self.piece(form, slice, attempt) => match answer {
                Ok(piece) => return Ok((piece, false)),
                Err(refusal) => refusal,
            },
            Some(piece) = of_server => return Ok((piece, true)),
        };
        Ok((self.piece_of_proof_server(slice, attempt).await.ok_or(refusal)?, true))
    }

    /// Only a proof server gets one. It is in the open form. Each `attempt` begins with another
    /// server.
    async fn piece_of_proof_server(&self, slice: usize, attempt: usize) -> Option<Piece> {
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
