//! Names the files that people give in place of text, by their first bytes.

use crate::Cause;

pub fn kind_of(start: &[u8]) -> Option<Cause> {
    const UNPACK: &str = "unpack it, or pipe it in unpacked";
    const SAVE: &str = "save it as CSV in UTF-8";
    let (kind, remedy) = match start {
        [0x1f, 0x8b, ..] => ("compressed with gzip", UNPACK),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => ("compressed with zstd", UNPACK),
        [0xfd, b'7', b'z', b'X', b'Z', ..] => ("compressed with xz", UNPACK),
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', ..] => ("compressed with bzip2", UNPACK),
        [b'P', b'K', 3, 4, ..] => ("a ZIP archive or a workbook", "unpack it, or save it as CSV"),
        [0xd0, 0xcf, 0x11, 0xe0, ..] => ("an Excel workbook", SAVE),
        [b'P', b'A', b'R', b'1', 0x15, ..] => ("a Parquet file", SAVE),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [1..=255, 0, 1..=255, 0, ..] => ("UTF-16 text", SAVE),
        _ => return None,
    };
    Some(Cause::OtherFormat(kind, remedy))
}
