//! What a head and a worker say to each other. Integers are big-endian.

use bytes::Bytes;
use rootbook_feed::Inserts;
use rootbook_protocol::{
    AssetList, BatchNumber, Blinder, DecodeError, Digest, Encoded, Hash, Published, Reader,
};
use rootbook_protocol::{SignedHeader, SliceSummary, Subtree, Total};
use rootbook_replica::Owing;
use rootbook_submit::{BadRows, Kind};

use crate::rules::limits::Movement;

pub trait Message: Sized + Send + 'static {
    fn write(&self, out: &mut Vec<u8>);
    /// `reader` reads `frame`, of which large parts are shared and not copied.
    fn read(reader: &mut Reader<'_>, frame: &Bytes) -> Result<Self, DecodeError>;
}

pub enum Order {
    /// Drop all that is staged, and reach this batch or a later one. A link begins with it.
    Level(Box<SignedHeader>),
    /// With a blinder for each of the worker's slices.
    Open {
        kind: Kind,
        blinders: Vec<Blinder>,
    },
    Rows(Bytes),
    /// With the last rows, and the list of assets if the batch adds to it.
    Close {
        rows: Bytes,
        /// There are limits, so [`Reply::Moved`] must come before [`Reply::Closed`].
        wants_movement: bool,
        assets: Option<AssetList>,
    },
    /// Drop the open batch, and those staged after this one.
    Discard {
        after: BatchNumber,
    },
    /// The oldest staged batch is sealed, and the head's archive has synced it.
    Publish(Box<Published>),
}

pub enum Reply {
    /// Answers [`Order::Level`]. The assets are encoded.
    Level { signed: Box<SignedHeader>, assets: Bytes },
    /// Answers [`Order::Close`], without the deltas. A result needs only their digests.
    Closed { table: Vec<SliceSummary>, rows_digests: Vec<Digest> },
    /// Follows [`Self::Closed`] with each slice's last writes, which travel while the nodes agree.
    Deltas(Vec<Bytes>, Vec<Inserts>),
    /// Answers [`Order::Open`]: earlier writes were of another batch.
    Opened,
    /// What the latest steps wrote in each slice.
    Writes(Vec<Bytes>),
    /// Answers [`Order::Close`] with the range's bad rows. Nothing is staged.
    Refused(BadRows),
    /// What the worker's slices owed before the batch that is closing, and would after it.
    Moved(Movement),
    /// At any time: a restart would replay the deltas after this batch.
    OldestSegment(BatchNumber),
}

const UNKNOWN: DecodeError = DecodeError::Invalid("a message is of an unknown kind");

impl Message for Order {
    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Level(signed) => {
                out.push(0);
                signed.write(out);
            }
            Self::Open { kind, blinders } => {
                out.extend([1, *kind as u8]);
                blinders.iter().for_each(|blinder| out.extend(blinder.0));
            }
            Self::Rows(rows) => {
                out.push(2);
                write_sized(rows, out);
            }
            Self::Close { rows, wants_movement, assets } => {
                out.push(if *wants_movement { 6 } else { 3 });
                write_sized(rows, out);
                assets.iter().for_each(|assets| assets.write(out));
            }
            Self::Discard { after } => {
                out.push(4);
                out.extend(after.to_be_bytes());
            }
            Self::Publish(published) => {
                out.push(5);
                published.write(out);
            }
        }
    }

    fn read(reader: &mut Reader<'_>, frame: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.u8()? {
            0 => Self::Level(Box::new(SignedHeader::read(reader)?)),
            1 => Self::Open {
                kind: Kind::from_byte(reader.u8()?).ok_or(UNKNOWN)?,
                blinders: read_rest(reader, |reader| reader.array().map(Blinder))?,
            },
            2 => Self::Rows(read_sized(reader, frame)?),
            kind @ (3 | 6) => Self::Close {
                rows: read_sized(reader, frame)?,
                wants_movement: kind == 6,
                assets: read_rest(reader, AssetList::read)?.pop(),
            },
            4 => Self::Discard { after: BatchNumber(reader.u64()?) },
            5 => Self::Publish(Box::new(Published::read(reader)?)),
            _ => return Err(UNKNOWN),
        })
    }
}

impl Message for Reply {
    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Level { signed, assets } => {
                out.push(0);
                signed.write(out);
                write_sized(assets, out);
            }
            Self::Closed { table, rows_digests } => {
                out.push(1);
                for (SliceSummary { open, blind, subtree, totals }, rows) in
                    table.iter().zip(rows_digests)
                {
                    out.extend([open.0, blind.0, totals.0, subtree.hash.0, rows.0].as_flattened());
                    out.extend(subtree.count.to_be_bytes());
                }
            }
            Self::Deltas(slices, inserts) => {
                out.push(2);
                write_sized(&Inserts::join(inserts), out);
                out.reserve(slices.iter().map(|slice| 4 + slice.len()).sum());
                slices.iter().for_each(|slice| write_sized(slice, out));
            }
            Self::Refused(bad_rows) => {
                out.push(3);
                serde_json::to_writer(out, bad_rows).expect("it has only text for keys");
            }
            Self::OldestSegment(batch) => {
                out.push(4);
                out.extend(batch.to_be_bytes());
            }
            Self::Opened => out.push(5),
            Self::Moved(Movement { before, after }) => {
                out.push(7);
                out.extend((before.0.len() as u32).to_be_bytes());
                for total in before.0.iter().chain(&after.0) {
                    out.extend(total.to_be_bytes());
                }
            }
            Self::Writes(slices) => {
                out.push(6);
                slices.iter().for_each(|slice| write_sized(slice, out));
            }
        }
    }

    fn read(reader: &mut Reader<'_>, frame: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.u8()? {
            0 => Self::Level {
                signed: Box::new(SignedHeader::read(reader)?),
                assets: read_sized(reader, frame)?,
            },
            1 => {
                let (table, rows_digests) = read_rest(reader, read_slice)?.into_iter().unzip();
                Self::Closed { table, rows_digests }
            }
            2 => {
                let inserts = read_sized(reader, frame)?;
                let slices = read_rest(reader, |reader| read_sized(reader, frame))?;
                let inserts = Inserts::split(inserts, slices.len()).ok_or(DecodeError::Short)?;
                Self::Deltas(slices, inserts)
            }
            3 => {
                let bad_rows = serde_json::from_slice(reader.take(reader.rest().len())?);
                Self::Refused(bad_rows.map_err(|_| UNKNOWN)?)
            }
            4 => Self::OldestSegment(BatchNumber(reader.u64()?)),
            5 => Self::Opened,
            7 => {
                let count = reader.u32()? as usize;
                let totals = read_rest(reader, |it| it.array().map(Total::from_be_bytes))?;
                let (before, after) = totals.split_at_checked(count).ok_or(DecodeError::Short)?;
                Self::Moved(Movement { before: Owing(before.into()), after: Owing(after.into()) })
            }
            6 => Self::Writes(read_rest(reader, |reader| read_sized(reader, frame))?),
            _ => return Err(UNKNOWN),
        })
    }
}

fn read_slice(reader: &mut Reader<'_>) -> Result<(SliceSummary, Digest), DecodeError> {
    let mut digest = || reader.array().map(Digest);
    let (open, blind, totals, hash, rows) = (digest()?, digest()?, digest()?, digest()?, digest()?);
    let subtree = Subtree { hash: Hash(hash.0), count: reader.u64()? };
    Ok((SliceSummary { open, blind, subtree, totals }, rows))
}

fn read_rest<T>(
    reader: &mut Reader<'_>,
    read: impl Fn(&mut Reader<'_>) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    std::iter::from_fn(|| (!reader.rest().is_empty()).then(|| read(reader))).collect()
}

fn write_sized(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend((bytes.len() as u32).to_be_bytes());
    out.extend_from_slice(bytes);
}

fn read_sized(reader: &mut Reader<'_>, frame: &Bytes) -> Result<Bytes, DecodeError> {
    let length = reader.u32()?;
    reader.take(length as usize).map(|bytes| frame.slice_ref(bytes))
}
