//! Bytes of versions in order of path, which have passed their check and are not decoded yet.

use std::ops::RangeInclusive;

use bytes::Bytes;
use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::{BatchNumber, DecodeError, OpenRecord, Tag, decode_slice};

use crate::prefix::Prefix;
use crate::versions::{self, Version};

/// Takes stretches in any order, and may be given one twice, as when a spare copy is read. An error
/// says that the stretch's object is damaged.
pub type RawSink<'a> = &'a (dyn Fn(Stretch) -> Result<(), DecodeError> + Sync);
/// The same for the versions of each.
pub type Sink<'a> = &'a (dyn Fn(&[Version]) + Sync);

#[derive(Clone)]
pub struct Stretch {
    pub bytes: Bytes,
    pub form: Form,
    /// It has all of its source's versions under this.
    pub prefix: Prefix,
    /// Of its source.
    pub first: BatchNumber,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// Of a layer.
    Chunk,
    /// Of a signed delta.
    Slice,
}

impl Stretch {
    /// Shows `look` what it has under `wanted`, which are of one depth, and in order.
    #[inline]
    pub fn visit(
        &self,
        wanted: &[Prefix],
        mut look: impl FnMut(Version),
    ) -> Result<(), DecodeError> {
        let is_all_wanted = self.is_all_under(wanted);
        if self.form == Form::Chunk {
            let is_wanted = |tag: &Tag| is_all_wanted || Prefix::any_contains(wanted, &tag.path());
            return versions::visit(&self.bytes, self.first, is_wanted, look);
        }
        let (_, records) = decode_slice::<OpenRecord>(&self.bytes)?;
        let take = |record| look(Version { batch: self.first, record });
        if is_all_wanted {
            records.for_each(take);
        } else {
            let records = Vec::from_iter(records);
            let found = OpenRecord::paths(Lanes::fastest(), &records).into_iter().zip(records);
            found
                .filter(|(path, _)| Prefix::any_contains(wanted, path))
                .map(|it| it.1)
                .for_each(take);
        }
        Ok(())
    }

    /// The same for only each entry's last version in `batches`.
    pub fn visit_last(
        &self,
        wanted: &[Prefix],
        batches: &RangeInclusive<BatchNumber>,
        mut look: impl FnMut(Version),
    ) -> Result<(), DecodeError> {
        let look = |version: Version| {
            if batches.contains(&version.batch) {
                look(version);
            }
        };
        if self.form == Form::Slice {
            return self.visit(wanted, look);
        }
        let is_all_wanted = self.is_all_under(wanted);
        let is_wanted = |tag: &Tag| is_all_wanted || Prefix::any_contains(wanted, &tag.path());
        versions::visit_last(&self.bytes, (self.first, *batches.end()), is_wanted, look)
    }

    fn is_all_under(&self, wanted: &[Prefix]) -> bool {
        wanted.first().is_some_and(|it| it.depth() <= self.prefix.depth())
            && Prefix::any_is(wanted, self.prefix.first_at(wanted[0].depth()))
    }
}

/// Gives `sink` what each stretch has under `wanted`.
pub fn decoding(
    wanted: &[Prefix],
    sink: Sink<'_>,
) -> impl Fn(Stretch) -> Result<(), DecodeError> + Sync {
    move |stretch| {
        let mut versions = Vec::new();
        stretch.visit(wanted, |version| versions.push(version))?;
        sink(&versions);
        Ok(())
    }
}
