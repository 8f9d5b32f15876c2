//! Starting a new log on top of published batches, once the old log is lost.

use std::io;
use std::sync::Arc;

use rootbook_feed::Batch;
use rootbook_io::{Disk, Workers};
use rootbook_protocol::{Header, PublicKey, Published, Secret, SignedHeader, SigningKey};
use rootbook_replica::Replica;
use rootbook_submit::request::{Attempt, Request};
use rootbook_submit::{MAX_ROWS, Rows, RowsChunk};

use crate::Sealed;
use crate::rollback::{Reach, mark};
use crate::rules::command::{Command, Submit};
use crate::rules::execute::{Execution, Executor};
use crate::rules::state::State;

/// Completes a data folder whose segments and archive reach `newest`. Blocks.
///
/// The caller must make sure that no later header exists, or ever will but through this log.
pub fn start_log(
    data: &Arc<dyn Disk>,
    newest: &Header,
    max_rows: u32,
    voters: &[String],
) -> io::Result<()> {
    // This folder too may be put back one day, and the history that it continues has had followers.
    mark(&**data, Reach::Audited)?;
    rootbook_raft::bootstrap(data, voters, &State::at(newest, max_rows).encode())
}

/// Makes the delta of the batch after `previous` again, and moves `replica` on to it. It gives `None`,
/// and signs nothing, unless it arrives at the very header that the old ledger did.
pub struct DeltaRebuilder<'a> {
    pub workers: &'a (dyn Workers + 'static),
    pub secret: &'a Secret,
    pub replica: &'a mut Replica,
    pub previous: Header,
}

impl DeltaRebuilder<'_> {
    /// From the rows that were submitted.
    pub fn submitted(self, signed: SignedHeader, rows: Rows) -> Option<Batch> {
        let Header { id, time_ms, next_key, .. } = signed.header;
        let request = Request { id, attempt: Attempt { ticket: 0, term: 0 }, after: None, rows };
        let (command, chunks) =
            (Command::Submit(Submit::of(&request, time_ms)), request.rows.to_chunks().collect());
        self.rebuild(command, chunks, next_key, |header| {
            (*header == signed.header).then_some(signed)
        })
    }

    /// From a log. `key` is the one that the previous header names.
    pub fn sealed(self, sealed: &Sealed, key: &SigningKey) -> Option<Batch> {
        let sign = |header: &Header| (header.hash() == sealed.header).then(|| header.sign(key));
        self.rebuild(sealed.command, sealed.chunks.clone(), sealed.next_key, sign)
    }

    fn rebuild(
        self,
        command: Command,
        chunks: Vec<RowsChunk>,
        next_key: PublicKey,
        sign: impl FnOnce(&Header) -> Option<SignedHeader>,
    ) -> Option<Batch> {
        let Self { workers, secret, replica, previous } = self;
        let state = Arc::new(State::at(&Header { next_key, ..previous }, MAX_ROWS));
        let execution = Execution { command, chunks, applied: 0, state, previous, saved: None };
        let executed =
            Executor { workers, secret, replica, on_applied: &|| {} }.execute(&execution);
        let candidate = executed.ok().and_then(|executed| executed.candidate);
        let Some((signed, staged)) = candidate.and_then(|it| Some((sign(&it.header)?, it.staged)))
        else {
            replica.discard_after(previous.batch);
            return None;
        };
        replica.publish(signed);
        let published = Arc::new(Published { signed, table: staged.table });
        Some(Batch::whole(published, staged.assets, staged.open))
    }
}
