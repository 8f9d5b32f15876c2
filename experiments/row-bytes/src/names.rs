//! Ways to hold a frame's account names.

use foldhash::HashMap;
use zstd::zstd_safe::CParameter;

pub trait Names {
    fn encode(&mut self, names: &[&[u8]], out: &mut Vec<u8>);
    /// Appends each name to `text`, and gives where each lies.
    fn decode(&mut self, count: usize, bytes: &[u8], text: &mut Vec<u8>) -> Vec<(usize, usize)>;
}

pub fn put_index(out: &mut Vec<u8>, index: usize) {
    match index {
        0..128 => out.push(index as u8),
        _ => out.extend((index as u16 | 0x8000).to_be_bytes()),
    }
}

pub fn take<'a>(rest: &mut &'a [u8], length: usize) -> &'a [u8] {
    rest.split_off(..length).unwrap()
}

pub fn take_index(rest: &mut &[u8]) -> usize {
    match usize::from(take(rest, 1)[0]) {
        short @ 0..128 => short,
        high => (high - 128) << 8 | usize::from(take(rest, 1)[0]),
    }
}

/// All the lengths, and then all the names.
pub struct Raw;

impl Names for Raw {
    fn encode(&mut self, names: &[&[u8]], out: &mut Vec<u8>) {
        out.extend(names.iter().map(|name| name.len() as u8));
        names.iter().for_each(|name| out.extend_from_slice(name));
    }

    fn decode(&mut self, count: usize, bytes: &[u8], text: &mut Vec<u8>) -> Vec<(usize, usize)> {
        text.extend_from_slice(&bytes[count..]);
        let mut end = 0;
        let place = |&length| (end, (end += usize::from(length), end).1);
        bytes[..count].iter().map(place).collect()
    }
}

pub enum Compressor {
    None,
    Lz4,
    Deflate,
    /// The same bytes as zstd at level 1, read by a decoder in Rust.
    RustZstd(zstd::bulk::Compressor<'static>, Box<ruzstd::decoding::FrameDecoder>),
    Zstd(zstd::bulk::Compressor<'static>, zstd::bulk::Decompressor<'static>),
}

impl Compressor {
    /// With a long `min_match`, chance matches in random digits are not taken.
    pub fn zstd(level: i32, min_match: u32) -> Self {
        let mut compressor = zstd::bulk::Compressor::new(level).unwrap();
        compressor.set_parameter(CParameter::MinMatch(min_match)).unwrap();
        Self::Zstd(compressor, Default::default())
    }

    pub fn rust_zstd() -> Self {
        Self::RustZstd(
            zstd::bulk::Compressor::new(1).unwrap(),
            Box::new(ruzstd::decoding::FrameDecoder::new()),
        )
    }

    pub fn compress(&mut self, bytes: Vec<u8>) -> Vec<u8> {
        match self {
            Self::None => bytes,
            Self::Lz4 => lz4_flex::compress_prepend_size(&bytes),
            Self::Deflate => miniz_oxide::deflate::compress_to_vec(&bytes, 1),
            Self::Zstd(compressor, _) | Self::RustZstd(compressor, _) => {
                compressor.compress(&bytes).unwrap()
            }
        }
    }

    pub fn decompress<'a>(&mut self, bytes: &'a [u8]) -> std::borrow::Cow<'a, [u8]> {
        match self {
            Self::None => bytes.into(),
            Self::Lz4 => lz4_flex::decompress_size_prepended(bytes).unwrap().into(),
            Self::Deflate => miniz_oxide::inflate::decompress_to_vec(bytes).unwrap().into(),
            Self::RustZstd(_, decoder) => {
                let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().unwrap();
                let mut out = vec![0; size as usize];
                decoder.decode_all(bytes, &mut out).unwrap();
                out.into()
            }
            Self::Zstd(_, decompressor) => {
                let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().unwrap();
                decompressor.decompress(bytes, size as usize).unwrap().into()
            }
        }
    }
}

pub struct Compressed<N>(pub N, pub Compressor);

impl<N: Names> Names for Compressed<N> {
    fn encode(&mut self, names: &[&[u8]], out: &mut Vec<u8>) {
        let mut inner = Vec::with_capacity(out.capacity());
        self.0.encode(names, &mut inner);
        out.extend(self.1.compress(inner));
    }

    fn decode(&mut self, count: usize, bytes: &[u8], text: &mut Vec<u8>) -> Vec<(usize, usize)> {
        self.0.decode(count, &self.1.decompress(bytes), text)
    }
}

/// A name that came earlier in the frame is given by how far back it was.
pub struct Once<N>(pub N);

impl<N: Names> Names for Once<N> {
    fn encode(&mut self, names: &[&[u8]], out: &mut Vec<u8>) {
        let mut seen = HashMap::with_capacity_and_hasher(names.len(), Default::default());
        let mut new = Vec::with_capacity(names.len());
        for (row, name) in names.iter().enumerate() {
            let back = seen.insert(name, row).map_or(0, |earlier| row - earlier);
            put_index(out, back);
            if back == 0 {
                new.push(*name);
            }
        }
        self.0.encode(&new, out);
    }

    fn decode(&mut self, count: usize, mut rest: &[u8], text: &mut Vec<u8>) -> Vec<(usize, usize)> {
        let backs: Vec<_> = (0..count).map(|_| take_index(&mut rest)).collect();
        let new = backs.iter().filter(|&&back| back == 0).count();
        let mut new = self.0.decode(new, rest, text).into_iter();
        let mut places = Vec::with_capacity(count);
        for (row, back) in backs.into_iter().enumerate() {
            places.push(if back == 0 { new.next().unwrap() } else { places[row - back] });
        }
        places
    }
}

/// Each name is a shape, sent once, with holes for its runs of hex digits, which take four bits each.
pub struct Shapes;

const HOLE: u8 = 0xfe;

fn digit(nibble: u8, letters: u8) -> u8 {
    nibble + b'0' + (((nibble + 6) >> 4) * (letters - b'0'))
}

fn nibble(digit: u8) -> u8 {
    (digit & 15) + 9 * (digit >> 6 & 1)
}

impl Names for Shapes {
    fn encode(&mut self, names: &[&[u8]], out: &mut Vec<u8>) {
        let mut known: HashMap<Vec<u8>, usize> = HashMap::default();
        let (mut shape, mut digits) = (Vec::new(), Vec::with_capacity(out.capacity()));
        let class: [u8; 256] = std::array::from_fn(|byte| match byte as u8 {
            b'0'..=b'9' => 3,
            b'a'..=b'f' => 1,
            b'A'..=b'F' => 2,
            _ => 0,
        });
        for mut rest in names.iter().copied() {
            shape.clear();
            while !rest.is_empty() {
                let mut cases = 3;
                let fits = |&&byte: &&u8| {
                    let left = cases & class[usize::from(byte)];
                    cases = if left != 0 { left } else { cases };
                    left != 0
                };
                let run = rest.iter().take_while(fits).count();
                if run >= 4 {
                    shape.extend([HOLE + u8::from(cases == 2), run as u8]);
                    digits.extend_from_slice(take(&mut rest, run));
                } else {
                    shape.extend_from_slice(take(&mut rest, run.max(1)));
                }
            }
            match known.get(&shape) {
                Some(index) => put_index(out, 128 + index),
                None => {
                    known.insert(shape.clone(), known.len());
                    put_index(out, shape.len() - 1);
                    out.extend(&shape);
                }
            }
        }
        digits.push(0);
        out.extend(digits.chunks_exact(2).map(|pair| nibble(pair[0]) << 4 | nibble(pair[1])));
    }

    fn decode(&mut self, count: usize, mut rest: &[u8], text: &mut Vec<u8>) -> Vec<(usize, usize)> {
        let mut known = Vec::new();
        let shape = |_| match take_index(&mut rest) {
            length @ 0..128 => (known.push(take(&mut rest, length + 1)), known[known.len() - 1]).1,
            index => known[index - 128],
        };
        let shapes: Vec<_> = (0..count).map(shape).collect();
        let nibbles: Vec<u8> = rest.iter().flat_map(|byte| [byte >> 4, byte & 15]).collect();
        let mut nibbles = &nibbles[..];
        let name = |mut shape: &[u8]| {
            let start = text.len();
            while let Some(&byte) = shape.split_off_first() {
                if byte < HOLE {
                    text.push(byte);
                    continue;
                }
                let letters = if byte == HOLE { b'a' - 10 } else { b'A' - 10 };
                let run = take(&mut nibbles, take(&mut shape, 1)[0].into());
                text.extend(run.iter().map(|&n| digit(n, letters)));
            }
            (start, text.len())
        };
        shapes.into_iter().map(name).collect()
    }
}

/// Names of one length share a template: each place is the same in all, a hex digit, or any byte.
pub struct Templates;

impl Names for Templates {
    fn encode(&mut self, names: &[&[u8]], out: &mut Vec<u8>) {
        out.extend(names.iter().map(|name| name.len() as u8));
        let mut groups = vec![Vec::new(); 129];
        names.iter().for_each(|name| groups[name.len()].extend_from_slice(name));
        let mut column = Vec::new();
        for (length, group) in groups.iter().enumerate().filter(|(_, group)| !group.is_empty()) {
            for place in 0..length {
                column.clear();
                column.extend(group.chunks_exact(length).map(|name| name[place]));
                let all = |test: &dyn Fn(u8) -> bool| {
                    column.iter().fold(true, |all, &byte| all & test(byte))
                };
                let is_hex = |a: u8| {
                    column.iter().fold(true, |all, &byte| {
                        all & ((byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(a) < 6))
                    })
                };
                let first = column[0];
                if all(&|byte| byte == first) {
                    out.push(first);
                } else if let Some(case) = [b'a', b'A'].into_iter().position(is_hex) {
                    out.push(HOLE + case as u8);
                    column.push(0);
                    out.extend(
                        column.chunks_exact(2).map(|pair| nibble(pair[0]) << 4 | nibble(pair[1])),
                    );
                } else {
                    out.push(HOLE - 1);
                    out.extend(&column);
                }
            }
        }
    }

    fn decode(&mut self, count: usize, mut rest: &[u8], text: &mut Vec<u8>) -> Vec<(usize, usize)> {
        let lengths = take(&mut rest, count);
        let (mut counts, mut starts, mut column) = ([0usize; 129], [0; 129], Vec::new());
        lengths.iter().for_each(|&length| counts[usize::from(length)] += 1);
        for (length, &count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            starts[length] = text.len();
            text.resize(text.len() + length * count, 0);
            for place in 0..length {
                column.clear();
                match take(&mut rest, 1)[0] {
                    0xfd => column.extend(take(&mut rest, count)),
                    mark @ HOLE.. => {
                        let letters = if mark == HOLE { b'a' - 10 } else { b'A' - 10 };
                        let digit = |n: u8| digit(n, letters);
                        let pairs = take(&mut rest, count.div_ceil(2)).iter();
                        column.extend(pairs.flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
                    }
                    same => column.resize(count, same),
                }
                let names = text[starts[length]..].chunks_exact_mut(length);
                names.zip(&column).for_each(|(name, &byte)| name[place] = byte);
            }
        }
        let place = |&length: &u8| {
            let start = &mut starts[usize::from(length)];
            (*start, (*start += usize::from(length), *start).1)
        };
        lengths.iter().map(place).collect()
    }
}
