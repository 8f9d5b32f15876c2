//! Why the last machine of each group was last, going by how it differed from the median one.

use std::collections::BTreeMap;
use std::fmt;

use rootbook_io::trace::{Meter, Micros, Note, Stage};

use super::markdown::{heading, ms, row};
use super::sample::{GROUPS, Group, Sample, reached_by};

const CAUSES_SHOWN: usize = 3;
/// A delta that is larger than the median machine's by this share is more work.
const MORE_WORK: f64 = 1.2;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    StoodStill,
    WaitingFor(String),
    Stolen,
    Disk,
    MoreWork,
    ShortOfCores,
    Slower,
}

#[derive(Default)]
pub(super) struct Tail(BTreeMap<Group, BTreeMap<(String, Cause), Evidence>>);

/// Sums over the batches in which one machine was last for one cause.
#[derive(Default)]
struct Evidence {
    batches: usize,
    behind: Micros,
    worst: Micros,
    began_later: Micros,
    took: Micros,
    median_took: Micros,
    stolen: Micros,
}

#[derive(Clone, Copy)]
struct Run<'a> {
    name: &'a str,
    note: &'a Note,
    began: Micros,
    ended: Micros,
}

impl Tail {
    pub fn add(&mut self, sample: &Sample) {
        for group in GROUPS {
            let runs = sample.machines[&group].iter().filter_map(|(&name, &note)| {
                Some(Run {
                    name,
                    note,
                    began: note.at(group.first())?,
                    ended: note.at(group.last())?,
                })
            });
            let mut runs = Vec::from_iter(runs);
            runs.sort_by_key(|run| run.ended);
            let (Some(median), [_, .., last]) = (reached_by(&runs, 50), &runs[..]) else {
                continue;
            };
            let key = (last.name.to_owned(), cause(group, *last, median));
            let evidence = self.0.entry(group).or_default().entry(key).or_default();
            evidence.batches += 1;
            evidence.behind += last.ended - median.ended;
            evidence.worst = evidence.worst.max(last.ended - median.ended);
            evidence.began_later += last.began - median.began;
            evidence.took += last.ended - last.began;
            evidence.median_took += median.ended - median.began;
            evidence.stolen += last.note.spent(Meter::Stolen, group.first(), group.last());
        }
    }

    pub fn write(&self, out: &mut String) -> fmt::Result {
        let about = "For each role, these cost the most time in all. Times are ms, and means unless they say otherwise.";
        let columns = [
            "Role",
            "Machine",
            "Cause",
            "Batches",
            "Behind the median; at worst",
            "Began later by",
            "Its own time; the median's",
            "Cores stolen",
        ];
        heading(out, "Why the last were last", about, &columns)?;
        for (group, causes) in &self.0 {
            let mut causes = Vec::from_iter(causes);
            causes.sort_by_key(|(_, evidence)| -evidence.behind);
            for ((machine, cause), evidence) in causes.into_iter().take(CAUSES_SHOWN) {
                let mean = |sum: Micros| ms(sum.max(0) as f64 / evidence.batches as f64);
                let cells = [
                    group.title().into(),
                    machine.clone(),
                    cause.to_string(),
                    evidence.batches.to_string(),
                    format!("{}; {}", mean(evidence.behind), ms(evidence.worst as f64)),
                    mean(evidence.began_later),
                    format!("{}; {}", mean(evidence.took), mean(evidence.median_took)),
                    format!("{:.2}", evidence.stolen as f64 / evidence.took.max(1) as f64),
                ];
                row(out, &cells)?;
            }
        }
        Ok(())
    }
}

fn cause(group: Group, last: Run, median: Run) -> Cause {
    let behind = last.ended - median.ended;
    let extra =
        |meter, from, to| last.note.spent(meter, from, to) - median.note.spent(meter, from, to);
    let explains = |time: Micros| 2 * time > behind;
    let in_work = |meter| extra(meter, group.first(), group.last());
    let before_work = |meter| extra(meter, Stage::Closed, group.first());
    let still =
        [Meter::Stopped, Meter::Down].map(|meter| extra(meter, Stage::Closed, group.last()));
    let header_sync =
        |run: Run| run.note.at(Stage::Replayed).map_or(0, |replayed| run.ended - replayed);
    let on_disk = in_work(Meter::DiskStall)
        .max(in_work(Meter::Sync))
        .max(header_sync(last) - header_sync(median));
    let computing = |run: Run| run.note.at(Stage::Computed).map(|computed| computed - run.began);
    let is_only_told_late =
        computing(last).zip(computing(median)).is_some_and(|(own, usual)| !explains(own - usual));
    if explains(still[0] + still[1]) {
        Cause::StoodStill
    } else if explains(last.began - median.began) && !explains(before_work(Meter::Replay)) {
        Cause::WaitingFor(last.note.source.clone().unwrap_or("the leader".into()))
    } else if explains(in_work(Meter::Stolen)) {
        Cause::Stolen
    } else if explains(on_disk) {
        Cause::Disk
    } else if is_only_told_late {
        Cause::WaitingFor("the leader".into())
    } else if last.note.bytes as f64 > MORE_WORK * median.note.bytes as f64 {
        Cause::MoreWork
    } else if explains(in_work(Meter::CoreStall)) {
        Cause::ShortOfCores
    } else {
        Cause::Slower
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::StoodStill => "A fault: it was paused, starved or down",
            Self::WaitingFor(whom) => return write!(out, "Waiting for {whom}"),
            Self::Stolen => "A slower machine: its host took its cores",
            Self::Disk => "A slower machine: its disk",
            Self::MoreWork => "More work: a larger delta",
            Self::ShortOfCores => "A slower machine: short of cores",
            Self::Slower => "Slower, and no meter says why",
        })
    }
}

#[cfg(test)]
mod tests {
    use rootbook_io::trace::Mark;

    use super::*;

    fn auditor(began: Micros, ended: Micros, bytes: u64, spent: &[(Meter, Micros)]) -> Note {
        let mark = |at_us| Mark { at_us, ..Mark::default() };
        let last = Mark { at_us: ended, spent_us: spent.iter().copied().collect() };
        let marks =
            [(Stage::Closed, mark(0)), (Stage::Announced, mark(began)), (Stage::Accepted, last)];
        Note { marks: marks.into(), bytes, source: Some("relay-2".into()), ..Note::default() }
    }

    #[test]
    fn the_cause_is_what_sets_the_last_apart_from_the_median() {
        let usual = auditor(10, 50, 100, &[(Meter::DiskStall, 30)]);
        let cases = [
            (auditor(90, 130, 100, &[]), Cause::WaitingFor("relay-2".into())),
            (auditor(90, 130, 100, &[(Meter::Stopped, 80)]), Cause::StoodStill),
            (auditor(10, 130, 100, &[(Meter::Stolen, 200)]), Cause::Stolen),
            (auditor(10, 130, 100, &[(Meter::DiskStall, 100)]), Cause::Disk),
            (auditor(10, 130, 200, &[]), Cause::MoreWork),
            (auditor(10, 130, 100, &[(Meter::DiskStall, 50)]), Cause::Slower),
        ];
        fn run(note: &Note) -> Run<'_> {
            let at = |stage| note.at(stage).unwrap();
            Run { name: "auditor", note, began: at(Stage::Announced), ended: at(Stage::Accepted) }
        }
        for (last, expected) in &cases {
            assert_eq!(cause(Group::Auditor, run(last), run(&usual)), *expected);
        }
    }
}
