//! Starting a new log on top of published batches, once the old log is lost.

use std::io;
use std::sync::Arc;

use rootbook_client::submit::Rows;
use rootbook_client::submit::request::{Attempt, Request};
use rootbook_feed::Batch;
use rootbook_host::{Disk, Workers};
use rootbook_protocol::{Header, Published, Secret, SignedHeader};
use rootbook_replica::Replica;

use crate::fences::Fences;
use crate::judge::{Candidate, Judge};
use crate::record::Motion;
use crate::state::State;

/// Completes a data folder whose segments and archive reach `newest`. Blocks.
///
/// The caller answers for it that no later header exists, or ever will but through this log.
pub fn start_log(
    data: &Arc<dyn Disk>,
    newest: &Header,
    max_rows: u32,
    voters: &[String],
) -> io::Result<()> {
    rootbook_consensus::bootstrap(data, voters, &state_at(newest, max_rows).encode())
}

/// Makes the delta of `signed` again from the rows that were submitted, and moves `replica`, which
/// is at `previous`, on to it. `None` unless they give that very header, so nothing is signed.
pub fn reenact(
    workers: &(dyn Workers + 'static),
    secret: &Secret,
    replica: &mut Replica,
    previous: &Header,
    signed: SignedHeader,
    rows: Rows,
) -> Option<Batch> {
    let Header { id, time_ms, next_key, .. } = signed.header;
    let state = &State { next_key, ..state_at(previous, rows.count()) };
    let request = Request { id, attempt: Attempt { ticket: 0, term: 0 }, after: None, rows };
    let motion = Motion::Submit { time_ms, request: request.encode().concat().into() };
    let judge = Judge { workers, secret, replica, state, previous, saved: None, reach: &|_| {} };
    let candidate = judge.judge(&motion).ok().and_then(|judgement| judgement.candidate);
    let Some(Candidate { assets, staged, .. }) = candidate.filter(|it| it.header == signed.header)
    else {
        replica.discard_after(previous.batch);
        return None;
    };
    replica.publish(signed);
    Some(Batch::whole(Arc::new(Published { signed, table: staged.table }), assets, staged.open))
}

fn state_at(header: &Header, max_rows: u32) -> State {
    let Header { batch, id, next_key, .. } = *header;
    State { batch, last_id: id, next_key, max_rows, fences: Fences::default() }
}
