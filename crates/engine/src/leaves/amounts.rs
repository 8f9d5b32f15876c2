//! Amounts in 64 bits each, and those that do not fit in a table beside.
//!
//! Most assets have eight decimals or two, so most amounts end in ten zeros or sixteen. A word's
//! top two bits name the scale of the rest. The last of their values means that the next 30 bits
//! are a place in the table, which has all but the amount's lowest 32.

const SCALES: [u128; 3] = [1, 10_u128.pow(10), 10_u128.pow(16)];
const SCALED_BITS: u32 = 62;
const LOW_BITS: u32 = 32;
/// Of a place in the table.
pub const LONG_BYTES: usize = 12;

#[derive(Default)]
pub struct Amounts {
    long: Vec<[u8; LONG_BYTES]>,
    free: Vec<u32>,
}

/// The word for an amount that needs no place in the table.
#[inline]
pub fn short(amount: u128) -> Option<u64> {
    (0..).zip(SCALES).find_map(|(kind, scale): (u64, u128)| {
        let units = (amount < scale << SCALED_BITS).then(|| amount / scale)?;
        (units * scale == amount).then_some(kind << SCALED_BITS | units as u64)
    })
}

#[inline]
fn place_in(word: u64) -> Option<usize> {
    let is_long = (word >> SCALED_BITS) as usize == SCALES.len();
    is_long.then_some((word << 2 >> 2 >> LOW_BITS) as usize)
}

impl Amounts {
    pub fn bytes(&self) -> u64 {
        (size_of_val(&self.long[..]) + size_of_val(&self.free[..])) as u64
    }

    #[inline]
    pub fn put(&mut self, amount: u128) -> u64 {
        short(amount).unwrap_or_else(|| {
            let place = self.free.pop().map_or(self.long.len(), |place| place as usize);
            assert!(place >> (SCALED_BITS - LOW_BITS) == 0, "no slice so large is held as leaves");
            if place == self.long.len() {
                // Doubling would leave as much again unused.
                if self.long.len() == self.long.capacity() {
                    self.long.reserve_exact(self.long.len() / 8 + 64);
                }
                self.long.push([0; _]);
            }
            self.long[place].copy_from_slice(&amount.to_be_bytes()[..LONG_BYTES]);
            let kind = (SCALES.len() as u64) << SCALED_BITS;
            kind | (place as u64) << LOW_BITS | u64::from(amount as u32)
        })
    }

    /// `None` if the word is damaged.
    #[inline]
    pub fn get(&self, word: u64) -> Option<u128> {
        let Some(place) = place_in(word) else {
            return Some(u128::from(word << 2 >> 2) * SCALES[(word >> SCALED_BITS) as usize]);
        };
        let mut bytes = u128::from(word as u32).to_be_bytes();
        bytes[..LONG_BYTES].copy_from_slice(self.long.get(place)?);
        Some(u128::from_be_bytes(bytes))
    }

    #[inline]
    pub fn free(&mut self, word: u64) {
        let place = place_in(word).filter(|&place| place < self.long.len());
        self.free.extend(place.map(|place| place as u32));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_at_every_edge_come_back_and_round_ones_take_no_place() {
        let edges = SCALES.map(|scale| scale << SCALED_BITS).into_iter().chain([1, u128::MAX - 1]);
        let steps = || SCALES.into_iter().chain([0]);
        let near = |edge: u128| {
            steps().flat_map(move |step| [edge.wrapping_sub(step), edge.wrapping_add(step)])
        };
        let mut amounts = Amounts::default();
        let words = Vec::from_iter(edges.flat_map(near).map(|it| (it, amounts.put(it))));
        assert!(words.iter().all(|&(amount, word)| amounts.get(word) == Some(amount)));

        let places = amounts.long.len();
        words.iter().for_each(|&(_, word)| amounts.free(word));
        words.iter().for_each(|&(amount, _)| _ = amounts.put(amount));
        amounts.put(21_000_000 * 10_u128.pow(18) + 10_u128.pow(10));
        amounts.put(10_u128.pow(33) + 10_u128.pow(16));
        assert_eq!(amounts.long.len(), places);
    }
}
