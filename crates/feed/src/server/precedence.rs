//! Letting a proof server catch up ahead of auditors.
//!
//! After an outage they all want old batches at once, and the auditors are many. But users get no
//! proof at all until a proof server is level.

use std::time::Duration;

use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Header};
use rootbook_rpc::Role;
use tokio::time::Instant;

/// A reader that is nearer to the head than this is not catching up.
const FAR_BEHIND_BATCHES: u64 = 16;
/// A proof server has precedence for this long after it took an old batch.
const HOLDS_FOR: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Precedence {
    until: Mutex<Option<Instant>>,
}

/// A batch, and when it was made.
#[derive(Clone, Copy)]
pub(super) struct Dated(BatchNumber, u64);

impl From<&Header> for Dated {
    fn from(header: &Header) -> Self {
        Self(header.batch, header.time_ms)
    }
}

impl Precedence {
    /// For a reader that is about to be sent `batch`: how long after that it may have the next.
    pub(super) fn pause(&self, reader: Role, batch: Dated, head: Dated) -> Duration {
        let behind = head.0.saturating_since(batch.0);
        if behind < FAR_BEHIND_BATCHES {
            return Duration::ZERO;
        }
        let now = Instant::now();
        let mut until = self.until.lock();
        if reader == Role::Prover {
            *until = Some(now + HOLDS_FOR);
        }
        if !reader.is_auditor() || *until <= Some(now) {
            return Duration::ZERO;
        }
        // At twice the ledger's pace it still gains, even beside a proof server that never does.
        Duration::from_millis(head.1.saturating_sub(batch.1) / behind / 2).min(HOLDS_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_auditors_that_are_far_behind_wait_and_only_while_a_proof_server_is() {
        let precedence = Precedence::default();
        let dated = |batch| Dated(BatchNumber(batch), 100 * batch);
        let pause_ms = |role, batch| precedence.pause(role, dated(batch), dated(600)).as_millis();
        assert_eq!([pause_ms(Role::Prover, 599), pause_ms(Role::BlindAuditor, 1)], [0, 0]);
        assert_eq!([pause_ms(Role::Prover, 1), pause_ms(Role::Relay, 1)], [0, 0]);
        assert_eq!([pause_ms(Role::BlindAuditor, 1), pause_ms(Role::OpenAuditor, 599)], [50, 0]);
        tokio::time::sleep(HOLDS_FOR).await;
        assert_eq!(pause_ms(Role::BlindAuditor, 1), 0);
    }
}
