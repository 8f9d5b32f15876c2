//! Giving rows their tags and paths, and partitioning them by slice.

use rootbook_hash::Lanes;
use rootbook_io::Workers;
use rootbook_protocol::{Asset, AssetIndex, AssetList, DecodeError, Path, Reader, Secret};
use rootbook_protocol::{SliceRange, Slicing, Tag};
use rootbook_submit::{Malformed, Row, Sign};

/// Rows tagged together: enough to fill the lanes, few enough to stay in the cache.
const RUN_ROWS: usize = 512;
/// On its way to another process a row is its tag, amount, sign, asset and number. Its path takes
/// less time to hash again than to send.
const ROW_BYTES: usize = 32 + 16 + 1 + 2 + 4;
pub const RUN_BYTES: usize = RUN_ROWS * ROW_BYTES;

#[derive(Clone, Copy)]
pub struct TaggedRow {
    pub path: Path,
    pub tag: Tag,
    pub amount: u128,
    pub sign: Sign,
    pub asset: AssetIndex,
    /// Its number in the batch, from 0. Within a [`Run`], its number in the run.
    pub number: u32,
}

/// Rows with each slice's lying together, since another core will read them.
pub struct Run {
    first_number: u32,
    rows: Vec<TaggedRow>,
    /// Where each slice's rows begin, and where the last one's end.
    starts: Vec<u32>,
    /// Rows of assets that have no index yet. They are in no slice.
    unlisted: Vec<(TaggedRow, Asset)>,
}

impl Run {
    /// Sorts `row(0)`, `row(1)` and so on by slice. `slices` has the slice of each.
    pub fn new(slicing: Slicing, slices: &[u8], row: impl Fn(usize) -> TaggedRow) -> Self {
        // A counting sort. Each slice's mark moves from its end to its start as it is filled.
        let mut starts = vec![0; slicing.count() + 1];
        slices.iter().for_each(|&slice| starts[usize::from(slice)] += 1);
        (1..starts.len()).for_each(|slice| starts[slice] += starts[slice - 1]);
        let mut order = vec![0; slices.len()];
        for (place, &slice) in slices.iter().enumerate() {
            let start = &mut starts[usize::from(slice)];
            *start -= 1;
            order[*start as usize] = place as u32;
        }
        let rows = order.into_iter().map(|place| row(place as usize)).collect();
        Self { first_number: 0, rows, starts, unlisted: Vec::new() }
    }

    pub fn in_slice(&self, slice: usize) -> impl ExactSizeIterator<Item = TaggedRow> {
        let rows = &self.rows[self.starts[slice] as usize..self.starts[slice + 1] as usize];
        rows.iter().map(|row| self.numbered(row))
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Those that are in some slice.
    pub fn rows(&self) -> impl Iterator<Item = TaggedRow> {
        self.rows.iter().map(|row| self.numbered(row))
    }

    /// Appends the rows of `range`.
    pub fn encode(&self, range: SliceRange, out: &mut Vec<u8>) {
        let (first, end) = (self.starts[range.first()], self.starts[range.last() + 1]);
        out.reserve((end - first) as usize * ROW_BYTES);
        for row in &self.rows[first as usize..end as usize] {
            out.extend_from_slice(&row.tag.0);
            out.extend_from_slice(&row.amount.to_be_bytes());
            out.push(u8::from(row.sign == Sign::Minus));
            out.extend_from_slice(&row.asset.to_be_bytes());
            out.extend_from_slice(&self.numbered(row).number.to_be_bytes());
        }
    }

    /// Reads whole rows, which must all be of `range`.
    pub fn decode(
        bytes: &[u8],
        lanes: Lanes,
        slicing: Slicing,
        range: SliceRange,
    ) -> Result<Self, DecodeError> {
        let (mut reader, mut rows) =
            (Reader::new(bytes), Vec::with_capacity(bytes.len() / ROW_BYTES));
        while !reader.rest().is_empty() {
            let (tag, amount) = (Tag(reader.array()?), reader.u128()?);
            let sign = if reader.flag()? { Sign::Minus } else { Sign::Plus };
            let (asset, number) = (reader.u16()?, reader.u32()?);
            rows.push(TaggedRow { path: Path::ZERO, tag, amount, sign, asset, number });
        }
        let paths = lanes.paths(&Vec::from_iter(rows.iter().map(|row| row.tag)));
        let slices = Vec::from_iter(paths.iter().map(|path| slicing.slice_of(path) as u8));
        if !slices.iter().all(|&slice| range.contains(slice.into())) {
            return Err(DecodeError::Invalid("a row is of another key range"));
        }
        Ok(Self::new(slicing, &slices, |place| TaggedRow { path: paths[place], ..rows[place] }))
    }

    pub fn unlisted(&self) -> impl Iterator<Item = (TaggedRow, Asset)> {
        self.unlisted.iter().map(|(row, asset)| (self.numbered(row), *asset))
    }

    fn numbered(&self, row: &TaggedRow) -> TaggedRow {
        TaggedRow { number: self.first_number + row.number, ..*row }
    }
}

/// What it takes to tag one batch's rows.
pub struct Tagging {
    pub secret: Secret,
    pub slicing: Slicing,
    pub lanes: Lanes,
    /// The rows tagged so far.
    pub count: u32,
}

impl Tagging {
    /// Reads and tags the batch's next chunks, in parallel. The error is that of the first at
    /// fault. Without `assets`, every row passes for one of asset 0.
    pub fn tag<C: Sync>(
        &mut self,
        workers: &(dyn Workers + 'static),
        assets: Option<&AssetList>,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<Vec<Run>, Malformed> {
        let tagged = workers.map(chunks, |chunk| {
            let mut tagger = Tagger { tagging: self, assets, runs: Vec::new() };
            read(chunk, &mut tagger).map(|()| tagger.runs)
        });
        let mut runs = Vec::with_capacity(chunks.len());
        for chunk in tagged {
            runs.extend(chunk?);
        }
        for run in &mut runs {
            run.first_number = self.count;
            self.count += (run.rows.len() + run.unlisted.len()) as u32;
        }
        Ok(runs)
    }
}

/// Takes one chunk's rows as they are decoded.
pub struct Tagger<'a> {
    tagging: &'a Tagging,
    assets: Option<&'a AssetList>,
    runs: Vec<Run>,
}

impl Tagger<'_> {
    /// Takes the chunk's next rows, which the decoder has checked. Hundreds a call are best.
    pub fn push(&mut self, rows: &[Row<'_>]) {
        for rows in rows.chunks(RUN_ROWS) {
            self.runs.push(self.tag(rows));
        }
    }

    fn tag(&self, rows: &[Row<'_>]) -> Run {
        let Tagging { ref secret, slicing, lanes, .. } = *self.tagging;
        let names = Vec::from_iter(rows.iter().map(|row| (row.account, row.asset)));
        let located = lanes.locate(secret, &names);
        let tagged = |place: usize, asset| {
            let (Row { sign, amount, .. }, (tag, path)) = (rows[place], located[place]);
            // Minus zero is zero, in the digest of the rows too.
            let sign = if amount == 0 { Sign::Plus } else { sign };
            TaggedRow { path, tag, amount, sign, asset, number: place as u32 }
        };

        let (mut listed, mut unlisted) = (Vec::with_capacity(rows.len()), Vec::new());
        for (place, row) in rows.iter().enumerate() {
            match self.assets.map_or(Some(0), |assets| assets.index_of(&row.asset)) {
                Some(index) => listed.push((place, index)),
                None => unlisted.push((tagged(place, 0), row.asset)),
            }
        }
        let slice_of = |&(place, _): &(usize, _)| slicing.slice_of(&located[place].1) as u8;
        let slices = Vec::from_iter(listed.iter().map(slice_of));
        Run { unlisted, ..Run::new(slicing, &slices, |nth| tagged(listed[nth].0, listed[nth].1)) }
    }
}
