//! Finds the end of a value. Most are too short to repay a call to `memchr`, and many too long
//! to take a byte at a time.

/// The bytes before the first that `ends`, which should have no branches: it is then compiled to
/// test 16 bytes at once.
#[inline(always)]
pub fn length_until(bytes: &[u8], ends: impl Fn(u8) -> bool) -> usize {
    let (runs, rest) = bytes.as_chunks::<16>();
    for (number, run) in runs.iter().enumerate() {
        let mut marks = *run;
        for mark in &mut marks {
            *mark = if ends(*mark) { 0xff } else { 0 };
        }
        let marks = u128::from_le_bytes(marks);
        if marks != 0 {
            return 16 * number + marks.trailing_zeros() as usize / 8;
        }
    }
    16 * runs.len() + rest.iter().position(|&byte| ends(byte)).unwrap_or(rest.len())
}
