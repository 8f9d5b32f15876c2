//! Setting limits and approving batches, with each call written down for the checker.

use std::time::Duration;

use anyhow::Result;
use rootbook_checker::record::{self, NEVER, Span};
use rootbook_client::submit::api::Approval;
use rootbook_client::submit::{AssetLimits, BatchLimits, approval_digest};
use rootbook_control::{Approver, Control};
use rootbook_protocol::{Amount, BatchId};
use rootbook_workload::Batch;
use tokio::time::sleep;

use crate::books;
use crate::clock::now;
use crate::observer::micros;
use crate::world::World;

/// So that the record shows what came after a call's end.
const MOMENT: Duration = Duration::from_millis(1);

/// A random batch adds up to 2^60, so these reject three in four, one in four, or none.
pub const RANDOM_MOSTS_IN: [Option<u64>; 4] = [Some(1 << 58), Some(3 << 58), Some(3 << 58), None];

fn from_now() -> Span {
    Span { began: micros(now()), ended: NEVER }
}

pub async fn set(world: &World, cluster: &Control, most_in: Option<u64>) -> Result<()> {
    let place = world.observer.lock().limits.len();
    world.observer.lock().limits.push(record::Limit { span: from_now(), most_in });
    let limits =
        |most: u64| AssetLimits { most_in: Some(Amount(most.into())), ..Default::default() };
    cluster.set_limits(BatchLimits { others: most_in.map(limits), ..Default::default() }).await?;
    world.observer.lock().limits[place].span.ended = micros(now());
    sleep(MOMENT).await;
    Ok(())
}

/// With no rows, it withdraws the id's approvals.
pub async fn approve(
    world: &World,
    approver: &Approver,
    id: u64,
    rows: Option<Batch>,
) -> Result<()> {
    let digest = rows.as_ref().map(|batch| {
        let rows = books::encode(&world.setup.books, batch);
        approval_digest(rows.kind(), rows.read().expect("they were just encoded"))
    });
    let place = world.observer.lock().approvals.len();
    world.observer.lock().approvals.push(record::Approval { span: from_now(), id, rows });
    approver.approve(Approval { id: BatchId(id), rows: digest }).await?;
    world.observer.lock().approvals[place].span.ended = micros(now());
    sleep(MOMENT).await;
    Ok(())
}
