//! The ledger's own code gives ids and batch numbers types of their own. An exchange's code, written
//! for 0.3.0, has them as `u64`, and must go on compiling.

use rootbook_exchange::{Batch, Changes, Exchange, Outcome, Reason};

#[expect(dead_code, reason = "it only has to compile")]
async fn look_up(exchange: &Exchange, id: u64) -> Outcome {
    exchange.outcome(id).await
}

fn last_number(outcome: Outcome) -> Option<u64> {
    match outcome {
        Outcome::Saved { batch, .. } | Outcome::Rejected(Reason::SavedWithOtherRows { batch }) => {
            Some(batch)
        }
        Outcome::Rejected(Reason::IdTooLow { last_id } | Reason::NotAfter { last_id, .. }) => {
            Some(last_id)
        }
        _ => None,
    }
}

#[test]
fn ids_and_batch_numbers_are_u64() {
    let id: u64 = 42;
    let batch = Batch { id, after: Some(id - 1), rows: Changes::new().finish() };
    let refused = Outcome::Rejected(Reason::IdTooLow { last_id: batch.id + 1 });
    assert_eq!(last_number(refused), Some(43));
}
