//! Stored bytes must not change unnoticed. A writer takes other bytes under a name for damage.

use rootbook_objects::MemoryStore;
use rootbook_protocol::Digest;

use crate::ledger::Ledger;

#[tokio::test]
async fn a_history_is_written_as_it_always_was() {
    let ledger = Ledger::around_the_bound(1, 2, 40);
    let memory = MemoryStore::new(0);
    ledger.write_everything(&ledger.open(memory.objects())).await;
    let all: Vec<_> = memory
        .contents()
        .iter()
        .flat_map(|(name, bytes)| [name.as_bytes(), bytes].concat())
        .collect();
    assert_eq!(
        Digest::of(&all).to_string(),
        "2e3a59d4cc830cc7f8d16c7527b100ef8141553d7bec8aa7a0c19f9daeb08509"
    );
}
