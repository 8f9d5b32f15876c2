//! Cuts a failing script down until nothing more can go.

use crate::script::Script;

pub fn shrink(mut script: Script, mut fails: impl FnMut(&Script) -> bool) -> Script {
    while let Some(smaller) = first_failing_cut(&script, &mut fails) {
        script = smaller;
    }
    script
}

/// Tries the largest cuts first.
fn first_failing_cut(script: &Script, fails: impl FnMut(&Script) -> bool) -> Option<Script> {
    let edit = |change: &dyn Fn(&mut Script)| {
        let mut smaller = script.clone();
        change(&mut smaller);
        smaller
    };
    let batch_count = script.batches.len();
    let plainer = [
        script.forgery.map(|_| edit(&|it| it.forgery = None)),
        script.handover.map(|_| edit(&|it| it.handover = None)),
    ];
    let shorter = (1..batch_count).map(|length| edit(&|it| it.batches.truncate(length)));
    let merged = (1..batch_count).map(|batch| {
        edit(&|it| {
            let later = it.batches.remove(batch);
            it.batches[batch - 1].extend(later);
        })
    });
    let coarser = (0..script.slice_bits).map(|bits| edit(&|it| it.slice_bits = bits));
    let run_lengths = std::iter::successors(Some(script.writes()), |length| Some(length / 2));
    let runs = run_lengths.take_while(|&length| length > 0).flat_map(|length| {
        script.batches.iter().enumerate().flat_map(move |(batch, writes)| {
            let starts = (0..writes.len()).step_by(length);
            starts.map(move |start| (batch, start..writes.len().min(start + length)))
        })
    });
    let fewer = runs.map(|(batch, run)| edit(&|it| drop(it.batches[batch].drain(run.clone()))));
    plainer
        .into_iter()
        .flatten()
        .chain(shorter)
        .chain(merged)
        .chain(coarser)
        .chain(fewer)
        .find(fails)
}

#[cfg(test)]
mod tests {
    use rootbook_model::Write;
    use rootbook_protocol::{Amount, Form};

    use super::*;

    #[test]
    fn only_the_writes_that_matter_are_left() {
        let batch = |units| (0..500).map(|account| Write::row(account, "BTC", units)).collect();
        let script = Script::new(Form::Open, 6, vec![batch(1), batch(2), batch(0), batch(3)]);
        let culprit = Write::row(137, "BTC", Amount::ZERO.0);
        let shrunk = shrink(script, |script| script.batches.concat().contains(&culprit));
        assert_eq!((shrunk.slice_bits, shrunk.batches), (0, vec![vec![culprit]]));
    }
}
