//! The chain of the policy's editions.

use std::time::Duration;

use futures::future::join_all;
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::{BatchNumber, Digest, LedgerId, Slicing};
use rootbook_store::{Command, History, HistoryError, Name, Policy, Refusal, Run};

fn open(memory: &MemoryStore) -> History {
    History::new(memory.objects(), LEDGER)
}

fn hold(batch: u64) -> Command {
    Command::Hold { batch: BatchNumber(batch), term: None }
}

async fn held(history: &History) -> Result<Vec<u64>, HistoryError> {
    Ok(history.current().await?.policy.holds().map(|(batch, _)| batch.0).collect())
}

async fn founded(seed: u64) -> (MemoryStore, History) {
    let memory = MemoryStore::new(seed);
    let history = open(&memory);
    assert_eq!(held(&history).await, Err(HistoryError::Unfounded));
    history.found(Slicing::DEFAULT, Policy::new(vec![Run::FROM_GENESIS], 0)).await.unwrap();
    (memory, history)
}

fn copies(edition: u64) -> [String; 2] {
    ["", ".1"].map(|copy| format!("{}{copy}", Name::Policy(edition)))
}

#[tokio::test(start_paused = true)]
async fn writers_that_race_on_a_faulty_store_lose_no_command_and_repeat_none() {
    for seed in 0..20 {
        let (memory, history) = founded(seed).await;
        let faulty = memory.handle();
        faulty.set_faults(Faults {
            jitter: Duration::from_millis(500),
            fails: 0.05,
            fails_but_lands: 0.2,
            lands_late: 0.2,
            listing_lag: Duration::from_secs(1),
            ..Faults::default()
        });
        let write = async |batch| {
            let own = open(&faulty);
            while own.change(&hold(batch)).await.is_err() {}
            assert!(held(&history).await.unwrap().contains(&batch));
        };
        join_all((0..8).map(write)).await;
        assert_eq!(held(&open(&memory)).await.unwrap().len(), 8);
        assert_eq!(history.current().await.unwrap().edition, 8);
    }
}

/// One that knew only the edition before the lost one wrote its own in that place. Its command was
/// confirmed and had no effect, and it went by a policy without the later holds.
#[tokio::test]
async fn a_lost_edition_hides_no_later_one() {
    for lost in [0, 1] {
        let (memory, behind) = founded(0).await;
        for batch in 1..=3 {
            open(&memory).change(&hold(batch)).await.unwrap().unwrap();
        }
        copies(lost).iter().for_each(|name| memory.lose(name));
        assert_eq!(held(&open(&memory)).await.unwrap(), [1, 2, 3]);
        behind.change(&hold(4)).await.unwrap().unwrap();
        assert_eq!(held(&open(&memory)).await.unwrap(), [1, 2, 3, 4]);
    }
}

#[tokio::test]
async fn no_earlier_edition_stands_in_for_the_newest_and_no_other_ledgers_for_ours() {
    let (memory, history) = founded(0).await;
    history.change(&hold(1)).await.unwrap().unwrap();
    let other = History::new(memory.objects(), LedgerId(LEDGER.0.map(|byte| !byte)));
    assert_eq!(held(&other).await, Err(HistoryError::OtherLedger));

    let [first, second] = copies(1);
    memory.overwrite(&first, "rubbish".into());
    assert_eq!(held(&open(&memory)).await.unwrap(), [1]);
    memory.lose(&second);
    assert!(matches!(held(&open(&memory)).await, Err(HistoryError::Damaged { .. })));
    memory.lose(&first);
    assert_eq!(held(&history).await, Err(HistoryError::Missing(Name::Policy(1))));
}

#[tokio::test]
async fn a_command_that_arrives_again_late_undoes_no_later_one() {
    let keeps = [Command::Keep { ms: 5 }, Command::Keep { ms: 5000 }];
    for [early, later] in [keeps, [Command::Release(BatchNumber(1)), hold(1)]] {
        let (_memory, history) = founded(0).await;
        history.change(&hold(1)).await.unwrap().unwrap();
        let send = async || history.change_since(1, &early).await.unwrap().map(|kept| kept.edition);
        assert_eq!([send().await, send().await], [Ok(2), Ok(2)]);
        history.change(&later).await.unwrap().unwrap();
        assert_eq!(send().await, Err(Refusal::Overtaken));
    }
}

#[tokio::test]
async fn a_damaged_newest_edition_comes_back_from_a_backup_of_the_same_chain() {
    for (first_in_backup, expected) in [(1, &[1, 2][..]), (7, &[1])] {
        let ((memory, history), (_other, backup)) = (founded(0).await, founded(1).await);
        for (own, copied) in [(1, first_in_backup), (2, 2)] {
            history.change(&hold(own)).await.unwrap().unwrap();
            backup.change(&hold(copied)).await.unwrap().unwrap();
        }
        copies(2).iter().for_each(|name| memory.overwrite(name, "rubbish".into()));
        for was_damaged in [true, false] {
            assert_eq!(open(&memory).mend_policy(Some(&backup)).await, Ok(was_damaged));
        }
        assert_eq!(held(&open(&memory)).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_later_releases_edition_gets_no_stand_in() {
    let (memory, _) = founded(0).await;
    let [first, second] = copies(1);
    memory.overwrite(&first, format!("{{}}\n{}\n", Digest::of(b"{}")).into());
    memory.overwrite(&second, "rubbish".into());
    let refusal = open(&memory).mend_policy(None).await.unwrap_err();
    assert!(refusal.to_string().contains("a later release"));
}
