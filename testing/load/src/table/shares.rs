//! What machines did from the close until 90% of their group had finished.

use std::collections::BTreeMap;
use std::fmt;

use rootbook_io::trace::{Meter, Micros, Note, Stage};

use super::markdown::{heading, ms, row};
use super::sample::{GROUPS, Group, Sample, reached_by};

const METERS: [Meter; 4] = [Meter::Cpu, Meter::CoreStall, Meter::DiskStall, Meter::Stolen];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Doing {
    Computing,
    Sending,
    OnDisk,
    WaitingFor(&'static str),
    Finished,
}

#[derive(Default)]
pub(super) struct Shares(BTreeMap<Group, Totals>);

/// Over all of a group's machines and batches.
#[derive(Default)]
struct Totals {
    count: usize,
    doing: BTreeMap<Doing, Micros>,
    /// From each machine's first stage to its last, and what the meters counted meanwhile.
    working: Micros,
    spent: BTreeMap<Meter, Micros>,
    cores: usize,
}

/// Walks through one machine's time.
struct Walk<'a> {
    totals: &'a mut Totals,
    at: Micros,
    limit: Micros,
}

impl Walk<'_> {
    fn until(&mut self, end: Option<Micros>, doing: Doing) {
        self.mixed(end, doing, 0, doing);
    }

    /// Of the time up to `end`, `part` went to `in_part`. The limit cuts both short alike.
    fn mixed(&mut self, end: Option<Micros>, doing: Doing, part: Micros, in_part: Doing) {
        let Some(end) = end.filter(|&end| end > self.at) else { return };
        let counted = end.min(self.limit) - self.at.min(self.limit);
        let part = (counted as f64 * (part as f64 / (end - self.at) as f64).min(1.0)) as Micros;
        *self.totals.doing.entry(in_part).or_default() += part;
        *self.totals.doing.entry(doing).or_default() += counted - part;
        self.at = end;
    }

    fn ledger(&mut self, note: &Note, is_streamed: bool) {
        let receiving = if is_streamed { Doing::WaitingFor("the close") } else { Doing::Sending };
        self.until(note.at(Stage::Logged), receiving);
        let for_anchor = note.spent(Meter::Anchor, Stage::Logged, Stage::Started);
        self.mixed(
            note.at(Stage::Started),
            Doing::Computing,
            for_anchor,
            Doing::WaitingFor("the anchor"),
        );
        self.until(note.at(Stage::Computed), Doing::Computing);
        let syncing = note.spent(Meter::Sync, Stage::Computed, Stage::Sealed);
        self.mixed(note.at(Stage::Sealed), Doing::WaitingFor("peers"), syncing, Doing::OnDisk);
        self.until(note.at(Stage::Anchored), Doing::WaitingFor("the anchor"));
        self.until(note.at(Stage::Published), Doing::Computing);
    }

    fn follower(&mut self, note: &Note, root: Option<Micros>) {
        self.until(root.min(note.at(Stage::Announced)), Doing::WaitingFor("the root"));
        self.until(note.at(Stage::Announced), Doing::WaitingFor("its source"));
        let replaying = note.spent(Meter::Replay, Stage::Announced, Stage::Delivered);
        self.mixed(note.at(Stage::Delivered), Doing::Sending, replaying, Doing::Computing);
        self.until(note.at(Stage::Replayed).or(note.at(Stage::Taken)), Doing::Computing);
        self.until(note.at(Stage::Accepted), Doing::OnDisk);
    }
}

impl Shares {
    pub fn add(&mut self, sample: &Sample, is_streamed: bool) {
        let root = sample.times(Group::Ledger, Stage::Published).first().copied();
        for group in GROUPS {
            let Some(limit) = reached_by(&sample.times(group, group.last()), 90) else { continue };
            let totals = self.0.entry(group).or_default();
            for note in sample.machines[&group].values() {
                let Some((first, last)) = note.at(group.first()).zip(note.at(group.last())) else {
                    continue;
                };
                let mut walk = Walk { totals, at: sample.moments.close, limit };
                match group {
                    Group::Ledger => walk.ledger(note, is_streamed),
                    _ => walk.follower(note, root),
                }
                walk.until(Some(limit), Doing::Finished);
                totals.count += 1;
                totals.working += last - first;
                totals.cores = totals.cores.max(note.cores);
                for meter in METERS {
                    *totals.spent.entry(meter).or_default() +=
                        note.spent(meter, group.first(), group.last());
                }
            }
        }
    }

    pub fn write(&self, out: &mut String) -> fmt::Result {
        let groups = self.0.iter().filter(|(_, totals)| totals.count > 0);
        let about = "These are shares of the time from the close, by each machine's own marks and meters. \
                     A sync that runs beside computing counts as computing.";
        let columns = [
            "Role",
            "Mean time, ms",
            "Computing",
            "Sending or receiving",
            "On disk",
            "Waiting",
            "Finished",
        ];
        heading(out, "What machines did until 90% had finished", about, &columns)?;
        for (group, totals) in groups.clone() {
            let all: Micros = totals.doing.values().sum();
            let share = |doing| percent(totals.doing.get(&doing).copied().unwrap_or(0), all);
            let waits =
                totals.doing.iter().filter(|(_, time)| **time > 0).filter_map(|(&doing, _)| {
                    match doing {
                        Doing::WaitingFor(what) => Some(format!("{} for {what}", share(doing))),
                        _ => None,
                    }
                });
            let mut cells = vec![group.title().into(), ms(all as f64 / totals.count as f64)];
            cells.extend([Doing::Computing, Doing::Sending, Doing::OnDisk].map(share));
            cells.extend([Vec::from_iter(waits).join(", "), share(Doing::Finished)]);
            row(out, &cells)?;
        }

        let about = "These are from the kernel, between a machine's first and last mark of a batch. \
                     Stalls and stolen cores are those of the whole machine, whatever else runs there.";
        let columns = [
            "Role",
            "Mean time, ms",
            "Cores used",
            "Stalled for a core",
            "Stalled for a disk",
            "Cores stolen",
        ];
        heading(out, "While they worked", about, &columns)?;
        for (group, totals) in groups {
            let cores = |meter| totals.spent[&meter] as f64 / totals.working.max(1) as f64;
            let stalled = |meter| percent(totals.spent[&meter], totals.working);
            let mut cells =
                vec![group.title().into(), ms(totals.working as f64 / totals.count as f64)];
            cells.push(format!("{:.2} of {}", cores(Meter::Cpu), totals.cores));
            cells.extend([Meter::CoreStall, Meter::DiskStall].map(stalled));
            cells.push(format!("{:.2}", cores(Meter::Stolen)));
            row(out, &cells)?;
        }
        Ok(())
    }
}

fn percent(part: Micros, whole: Micros) -> String {
    format!("{:.0}%", 100.0 * part as f64 / whole.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use rootbook_io::trace::Mark;

    use super::*;

    #[test]
    fn a_followers_time_is_divided_by_its_meters_and_cut_at_the_limit() {
        let mark = |at_us, replay| Mark { at_us, spent_us: [(Meter::Replay, replay)].into() };
        let marks = [
            (Stage::Announced, mark(30, 0)),
            (Stage::Delivered, mark(70, 10)),
            (Stage::Replayed, mark(200, 140)),
        ];
        let mut totals = Totals::default();
        let note = Note { marks: marks.into(), ..Note::default() };
        Walk { totals: &mut totals, at: 0, limit: 100 }.follower(&note, Some(20));
        let waits = [(Doing::WaitingFor("the root"), 20), (Doing::WaitingFor("its source"), 10)];
        let work = [(Doing::Sending, 30), (Doing::Computing, 40)];
        assert_eq!(totals.doing, waits.into_iter().chain(work).collect());
    }
}
