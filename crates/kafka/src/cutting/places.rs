//! Places in a topic, and sets of them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub partition: usize,
    pub offset: u64,
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "partition {}, offset {}", self.partition, self.offset)
    }
}

/// Offsets of one partition, as sorted runs that do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Steps", from = "Steps")]
pub struct Offsets(Vec<Range<u64>>);

/// Each run's distance from the one before, and its length, which are small numbers.
#[derive(Serialize, Deserialize)]
struct Steps(Vec<(u64, u64)>);

impl From<Offsets> for Steps {
    fn from(offsets: Offsets) -> Self {
        let mut end = 0;
        let step = |run: Range<u64>| {
            (run.start - std::mem::replace(&mut end, run.end), run.end - run.start)
        };
        Self(offsets.0.into_iter().map(step).collect())
    }
}

impl From<Steps> for Offsets {
    fn from(steps: Steps) -> Self {
        let mut offsets = Self::default();
        let mut end = 0u64;
        for (gap, length) in steps.0 {
            let start = end.saturating_add(gap);
            end = start.saturating_add(length);
            offsets.insert(start..end);
        }
        offsets
    }
}

impl Offsets {
    pub fn insert(&mut self, mut run: Range<u64>) {
        if run.is_empty() {
            return;
        }
        let first = self.0.partition_point(|other| other.end < run.start);
        let end = self.0.partition_point(|other| other.start <= run.end);
        if first < end {
            run = run.start.min(self.0[first].start)..run.end.max(self.0[end - 1].end);
        }
        self.0.splice(first..end, [run]);
    }

    pub fn insert_one(&mut self, offset: u64) {
        self.insert(offset..offset + 1);
    }

    pub fn contains(&self, offset: u64) -> bool {
        self.covers(&(offset..offset + 1))
    }

    pub fn covers(&self, run: &Range<u64>) -> bool {
        let candidate = self.0.get(self.0.partition_point(|other| other.end <= run.start));
        run.is_empty() || candidate.is_some_and(|it| it.start <= run.start && run.end <= it.end)
    }

    pub fn runs(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().cloned().flatten()
    }
}

/// As text it is `0:17,2:100-199`: a partition, and an offset or the first and last of several.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Places(BTreeMap<usize, Offsets>);

impl Places {
    /// One offset for each partition up to the last that is named, unless a partition has none or several.
    pub fn one_in_each(&self) -> Option<Vec<u64>> {
        let only = |partition| match self.0.get(&partition)?.runs() {
            [run] if run.end - run.start == 1 => Some(run.start),
            _ => None,
        };
        (0..self.0.len()).map(only).collect()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("write PARTITION:OFFSET or PARTITION:FIRST-LAST, with commas between them")]
pub struct NotPlaces;

impl FromStr for Places {
    type Err = NotPlaces;

    fn from_str(text: &str) -> Result<Self, NotPlaces> {
        let mut places = Self::default();
        for text in text.split(',') {
            let (partition, run) = parse_run(text).ok_or(NotPlaces)?;
            places.0.entry(partition).or_default().insert(run);
        }
        Ok(places)
    }
}

pub(super) fn parse_run(text: &str) -> Option<(usize, Range<u64>)> {
    let (partition, offsets) = text.trim().split_once(':')?;
    let (first, last) = offsets.split_once('-').unwrap_or((offsets, offsets));
    let run = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
    Some((partition.parse().ok()?, run)).filter(|(_, run)| !run.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_three_runs_give_the_set_of_their_offsets_and_survive_encoding() {
        let runs = Vec::from_iter((0..6).flat_map(|start| (start..7).map(move |end| start..end)));
        for choice in 0..runs.len().pow(3) {
            let chosen = [0, 1, 2].map(|at| &runs[choice / runs.len().pow(at) % runs.len()]);
            let mut offsets = Offsets::default();
            chosen.iter().for_each(|&run| offsets.insert(run.clone()));
            let is_chosen = |offset: u64| chosen.iter().any(|run| run.contains(&offset));
            for run in &runs {
                assert_eq!(offsets.covers(run), run.clone().all(is_chosen), "{chosen:?} {run:?}");
            }
            assert_eq!(Offsets::from(Steps::from(offsets.clone())), offsets);
        }
    }

    #[test]
    fn places_are_read_with_their_last_offset() {
        let Places(places) = "2:100-199, 0:17".parse().unwrap();
        assert!(places[&2].iter().eq(100..200) && places[&0].iter().eq([17]));
        assert_eq!("1:5,0:0".parse::<Places>().unwrap().one_in_each(), Some(vec![0, 5]));
        for text in ["0:1,2:1", "0:1-2", "0:1,0:3"] {
            assert_eq!(text.parse::<Places>().unwrap().one_in_each(), None);
        }
        for text in ["", "7", "0:", "0:5-4", "-1:0", "0:18446744073709551615"] {
            assert!(text.parse::<Places>().is_err(), "{text}");
        }
    }
}
