//! Checksums, which tell damage from a disagreement and cover what no header binds.

use rootbook_protocol::{DecodeError, Reader};

/// Adds the CRC-32 of all from `start` on.
pub fn close(out: &mut Vec<u8>, start: usize) {
    out.extend(crc32fast::hash(&out[start..]).to_be_bytes());
}

/// Reads what [`close`] added. `start` was the reader's rest at the start.
pub fn check(start: &[u8], reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    let covered = &start[..start.len() - reader.rest().len()];
    ensure(crc32fast::hash(covered) == reader.u32()?, "it fails its checksum")
}

pub fn ensure(holds: bool, problem: &'static str) -> Result<(), DecodeError> {
    if holds { Ok(()) } else { Err(DecodeError::Invalid(problem)) }
}

/// Flips the one bit, if there is one, that would make what [`close`] gave pass its check. Wider damage
/// can pass for one bit, so something else must vouch for the result.
pub fn mend_one_bit(closed: &mut [u8]) {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let Some((covered, sum)) = closed.split_last_chunk_mut() else { return };
    let actual = crc32fast::hash(covered);
    let difference = actual ^ u32::from_be_bytes(*sum);
    // What a flip of each bit does to the sum, from the last bit back.
    let earlier = |effect: &u32| Some((effect >> 1) ^ ((effect & 1) * POLYNOMIAL));
    let mut effects = std::iter::successors(Some(POLYNOMIAL), earlier).take(8 * covered.len());
    if difference.is_power_of_two() {
        *sum = actual.to_be_bytes();
    } else if let Some(from_the_end) = effects.position(|effect| effect == difference) {
        covered[covered.len() - 1 - from_the_end / 8] ^= 0x80 >> (from_the_end % 8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_flipped_bit_is_mended() {
        let mut sound = Vec::from_iter(0..50);
        close(&mut sound, 0);
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            mend_one_bit(&mut bytes);
            assert_eq!(bytes, sound);
        }
    }
}
