//! Starting a new log on top of published batches, once the old log is lost.

use std::io;
use std::sync::Arc;

use rootbook_client::submit::Rows;
use rootbook_client::submit::request::{Attempt, Request};
use rootbook_feed::Batch;
use rootbook_host::{Disk, Workers};
use rootbook_protocol::{Header, PublicKey, Published, Secret, SignedHeader, SigningKey};
use rootbook_replica::Replica;

use crate::fences::Fences;
use crate::judge::{Candidate, Judge};
use crate::record::Motion;
use crate::state::State;
use crate::witness::{Reach, mark};
use crate::{MAX_ROWS, Sealed};

/// Completes a data folder whose segments and archive reach `newest`. Blocks.
///
/// The caller answers for it that no later header exists, or ever will but through this log.
pub fn start_log(
    data: &Arc<dyn Disk>,
    newest: &Header,
    max_rows: u32,
    voters: &[String],
) -> io::Result<()> {
    // This folder too may be put back one day, and the history that it continues has had followers.
    mark(&**data, Reach::Audited)?;
    rootbook_consensus::bootstrap(data, voters, &state_at(newest, max_rows).encode())
}

/// Makes the delta of the batch after `previous` again, and moves `replica` on to it. It gives `None`,
/// and signs nothing, unless it arrives at the very header that the old ledger did.
pub struct Reenactor<'a> {
    pub workers: &'a (dyn Workers + 'static),
    pub secret: &'a Secret,
    pub replica: &'a mut Replica,
    pub previous: Header,
}

impl Reenactor<'_> {
    /// From the rows that were submitted.
    pub fn submitted(self, signed: SignedHeader, rows: Rows) -> Option<Batch> {
        let Header { id, time_ms, next_key, .. } = signed.header;
        let request = Request { id, attempt: Attempt { ticket: 0, term: 0 }, after: None, rows };
        let motion =
            Motion::Submit { time_ms, after_rows: None, request: request.encode().concat().into() };
        self.reenact(&motion, next_key, |header| (*header == signed.header).then_some(signed))
    }

    /// From a log. `key` is the one that the previous header names.
    pub fn sealed(self, sealed: &Sealed, key: &SigningKey) -> Option<Batch> {
        let sign = |header: &Header| (header.hash() == sealed.header).then(|| header.sign(key));
        self.reenact(&sealed.motion, sealed.next_key, sign)
    }

    fn reenact(
        self,
        motion: &Motion,
        next_key: PublicKey,
        sign: impl FnOnce(&Header) -> Option<SignedHeader>,
    ) -> Option<Batch> {
        let Self { workers, secret, replica, ref previous } = self;
        let state = &State { next_key, ..state_at(previous, MAX_ROWS) };
        let judge =
            Judge { workers, secret, replica, state, previous, saved: None, reach: &|_| {} };
        let candidate = judge.judge(motion).ok().and_then(|judgement| judgement.candidate);
        let Some((signed, Candidate { assets, staged, .. })) =
            candidate.and_then(|candidate| Some((sign(&candidate.header)?, candidate)))
        else {
            replica.discard_after(previous.batch);
            return None;
        };
        replica.publish(signed);
        Some(Batch::whole(Arc::new(Published { signed, table: staged.table }), assets, staged.open))
    }
}

fn state_at(header: &Header, max_rows: u32) -> State {
    let Header { batch, id, next_key, .. } = *header;
    State { batch, last_id: id, last_rows: None, next_key, max_rows, fences: Fences::default() }
}
