//! Finding a batch by its time.

use std::sync::Arc;

use rootbook_admin::Cluster;
use rootbook_history::{Past, PastError};
use rootbook_protocol::{BatchId, BatchNumber};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::shell::Shell;

const HOUR_MS: u64 = 3_600_000;

/// `pin --at` once took the batch before such a header, however many had really closed since.
#[test]
fn a_header_from_the_future_is_no_proof_that_the_one_before_was_the_last() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 1");
    let (_up, cluster) = (shell.up(), Cluster::open(&shell.path("c")).unwrap());
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    Runtime::new().unwrap().block_on(async {
        let trust = watch::channel(Arc::new(cluster.trust().unwrap())).1;
        let past = Past::new(cluster.transport().unwrap(), trust);
        let closed_ms = past.header(BatchNumber(1)).await.unwrap().header.time_ms;
        assert_eq!(past.before(closed_ms, closed_ms).await.unwrap().0.batch, 0);
        let refused = past.before(closed_ms, closed_ms - HOUR_MS).await;
        assert!(
            matches!(refused, Err(PastError::Misdated { batch: BatchNumber(1) })),
            "{refused:?}"
        );
    });
}
