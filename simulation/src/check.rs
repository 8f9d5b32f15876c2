//! Holds a finished run's record against the promises.

use anyhow::{Context, Result, bail, ensure};
use rootbook_client::submit::{Outcome, Reason};
use rootbook_protocol::Header;

use crate::books::{Books, ENTRIES};
use crate::record::{Proved, Record, Submit};

pub fn check(record: &Record, genesis: &Books) -> Result<()> {
    ensure!(record.violations.is_empty(), "{}", record.violations.join("; "));
    let chain: Vec<_> = record.headers.values().map(|(signed, _)| signed.header).collect();
    let books = replay(record, &chain, genesis)?;
    for (index, submit) in record.submits.iter().enumerate() {
        check_outcome(submit, &record.submits[..index], &chain, &books)
            .with_context(|| format!("{submit:?}"))?;
    }
    for (header, &batch) in &record.cosigned {
        let is_published = chain.get(batch as usize).is_some_and(|it| it.hash() == *header);
        ensure!(is_published, "an auditor cosigned another header for batch {batch}");
    }
    record.proofs.iter().try_for_each(|proved| check_proof(proved, record, &chain, &books))
}

/// Gives the books after each batch. Each must be a whole submit that nobody was told had failed.
fn replay(record: &Record, chain: &[Header], genesis: &Books) -> Result<Vec<Books>> {
    ensure!(chain[0].post_root == genesis.root(), "genesis has another root");
    let mut books = vec![genesis.clone()];
    for pair in chain.windows(2) {
        let [before, header] = [pair[0], pair[1]];
        header.check_follows(&before).with_context(|| format!("batch {}", header.batch))?;
        let may_apply = |submit: &&Submit| {
            let is_rejected = matches!(submit.outcome, Outcome::Rejected(_));
            submit.id == header.id && !is_rejected && submit.after.is_none_or(|id| id == before.id)
        };
        let applied = record.submits.iter().filter(may_apply);
        let mut results =
            applied.filter_map(|submit| books[before.batch as usize].after(&submit.batch));
        let Some(result) = results.find(|result| result.root() == header.post_root) else {
            let sent: Vec<_> = record.submits.iter().filter(|it| it.id == header.id).collect();
            bail!("batch {} is none of its id's submits that could apply: {sent:?}", header.batch);
        };
        books.push(result);
    }
    Ok(books)
}

fn check_outcome(
    submit: &Submit,
    earlier: &[Submit],
    chain: &[Header],
    books: &[Books],
) -> Result<()> {
    match submit.outcome {
        Outcome::Saved { batch, root } => {
            let header = chain.get(batch as usize).context("a saved batch was lost")?;
            ensure!(
                (header.id, header.post_root) == (submit.id, root),
                "another batch took its place"
            );
            let applied = books[batch as usize - 1].after(&submit.batch);
            ensure!(applied.as_ref() == Some(&books[batch as usize]), "other rows were saved");
        }
        Outcome::Rejected(Reason::Overdraft { .. }) => {
            let overdraws = |submit: &Submit| {
                let is_before =
                    |it: &&Header| submit.after.map_or(it.id < submit.id, |id| id == it.id);
                let mut candidates = chain.iter().filter(is_before);
                candidates.any(|it| books[it.batch as usize].after(&submit.batch).is_none())
            };
            let of_id = earlier.iter().filter(|it| submit.is_about_id && it.id == submit.id);
            ensure!(of_id.chain([submit]).any(overdraws), "it had no such overdraft");
        }
        Outcome::Rejected(_) | Outcome::Unknown { .. } => {}
    }
    Ok(())
}

fn check_proof(proved: &Proved, record: &Record, chain: &[Header], books: &[Books]) -> Result<()> {
    let Proved { asked_at, asked_batch, entries, answer } = proved;
    let batch = answer.batch;
    ensure!(asked_batch.is_none_or(|asked| asked == batch), "a proof was for another batch");
    let header = chain.get(batch as usize).context("a proof was under an unpublished root")?;
    let asked: Vec<_> =
        entries.iter().map(|&entry| (ENTRIES[entry].tag, ENTRIES[entry].asset)).collect();
    let holdings =
        answer.verify(&header.post_root, &asked).with_context(|| format!("batch {batch}"))?;
    let owed = entries.iter().map(|&entry| books[batch as usize].amount(entry).into());
    ensure!(holdings.into_iter().eq(owed), "a proof at batch {batch} showed a wrong balance");

    let mut much_later = record.headers.range(batch + 3..).map(|(_, (_, sent_at))| sent_at);
    let lagged = asked_batch.is_none() && much_later.any(|sent_at| sent_at < asked_at);
    ensure!(answer.stale || !lagged, "batch {batch} was called fresh at {asked_at:?}, 3 behind");
    Ok(())
}
