//! Going through a dump a key range at a time, so that no disk need hold all of it sorted.

use rootbook_protocol::{Secret, SliceRange, Slicing};

use super::{Dump, Loading, Sorted};
use crate::Error;

/// Few rows of a file are shorter.
const ROW_BYTES: u64 = 20;

type Again<'a> = Box<dyn Fn() -> Result<Dump<'a>, Error> + Send + Sync + 'a>;

/// A dump that can be gone through any number of times.
pub enum Passes<'a> {
    /// It is small, or is a pipe, which can be read only once.
    One(Sorted),
    Several {
        count: u64,
        again: Again<'a>,
        secret: Secret,
        loading: Loading,
    },
}

impl<'a> Passes<'a> {
    pub fn new(dump: Dump<'a>, secret: &Secret, loading: &Loading) -> Result<Self, Error> {
        let (rows, again) = match dump {
            Dump::File(ref input) => {
                let again =
                    input.rereader().map(|read| Box::new(move || read().map(Dump::File)) as Again);
                (input.size.unwrap_or(0) / ROW_BYTES, again)
            }
            Dump::Generated(generator) => (
                generator.rows_hint(),
                Some(Box::new(move || Ok(Dump::Generated(generator))) as Again),
            ),
        };
        let count = rows.div_ceil(loading.pass_rows.max(1));
        Ok(match again.filter(|_| count > 1) {
            None => Self::One(Sorted::new(dump, secret, loading)?),
            Some(again) => {
                Self::Several { count, again, secret: *secret, loading: loading.clone() }
            }
        })
    }

    /// Hands `take` each key range in turn, from left to right, with its rows.
    pub fn each<E: From<Error>>(
        &self,
        slicing: Slicing,
        mut take: impl FnMut(SliceRange, Sorted) -> Result<(), E>,
    ) -> Result<(), E> {
        let (count, again, secret, loading) = match self {
            Self::One(sorted) => return take(slicing.all(), sorted.clone()),
            Self::Several { count, again, secret, loading } => (*count, again, secret, loading),
        };
        let ranges = slicing.ranges(count.min(slicing.count() as u64) as usize);
        for range in ranges.expect("there are no more ranges than slices") {
            take(range, Sorted::of_slices(again()?, secret, loading, (slicing, range))?)?;
        }
        Ok(())
    }
}
