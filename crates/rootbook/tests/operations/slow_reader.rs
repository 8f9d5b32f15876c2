//! Servers drop a download that goes unread, so none may wait on whoever takes its results.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::StreamExt;
use rootbook_admin::Cluster;
use rootbook_history::{Entry, Past, Sink};
use rootbook_protocol::BatchNumber;
use tokio::runtime::Runtime;
use tokio::sync::{Notify, watch};

use crate::shell::{Shell, eventually};

struct Fed(Arc<AtomicBool>);

impl Sink for Fed {
    fn push(&mut self, _: &[Entry]) -> io::Result<()> {
        self.0.store(true, SeqCst);
        Ok(())
    }
}

/// `rebuild --out - | SLOW` once failed, because slices under way stood still during each write.
#[test]
fn a_slice_that_has_begun_goes_on_while_nobody_asks_for_it() {
    let shell =
        Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 1 --slice-bits 0");
    let (_up, cluster) = (shell.up(), Cluster::open(&shell.path("c")).unwrap());
    let (begun, is_fed) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
    let start = {
        let (begun, is_fed) = (begun.clone(), is_fed.clone());
        move |_| {
            begun.notify_one();
            Fed(is_fed.clone())
        }
    };
    let runtime = Runtime::new().unwrap();
    let mut slices = runtime.block_on(async {
        let trust = watch::channel(Arc::new(cluster.trust().unwrap())).1;
        let past = Past::new(cluster.transport().unwrap(), trust);
        let genesis = past.header(BatchNumber(0)).await.unwrap().header;
        past.rebuild(&genesis).await.unwrap().slices(vec![0], start)
    });
    runtime.block_on(async {
        tokio::select! {
            biased;
            () = begun.notified() => {}
            _ = slices.next() => {}
        }
    });
    eventually("the slice's entries arrive", || is_fed.load(SeqCst));
}
