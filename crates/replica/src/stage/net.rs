//! The net result of all the rows for one entry, whatever their order.

use rootbook_protocol::Total;
use rootbook_submit::Sign;

/// A signed sum, `high` × 2^128 + `low`. Each row moves `high` by at most one, so no order of up
/// to 2^63 rows overflows on the way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Net {
    high: i64,
    low: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutOfRange {
    Overdraft { by: Total },
    Overflow,
}

impl Net {
    pub fn add(self, sign: Sign, amount: u128) -> Self {
        let ((low, wrapped), step) = match sign {
            Sign::Plus => (self.low.overflowing_add(amount), 1),
            Sign::Minus => (self.low.overflowing_sub(amount), -1),
        };
        Self { high: self.high + step * i64::from(wrapped), low }
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }

    /// The balance that `old` becomes.
    pub fn applied_to(self, old: u128) -> Result<u128, OutOfRange> {
        match self.add(Sign::Plus, old) {
            Self { high: 0, low } => Ok(low),
            Self { high: high @ ..0, low } => {
                let wrapped = Total { high: i128::from(high) as u128, low };
                Err(OutOfRange::Overdraft { by: Total::default().minus(wrapped) })
            }
            Self { high: 1.., .. } => Err(OutOfRange::Overflow),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Sign::{Minus, Plus};

    const MAX: u128 = u128::MAX;

    fn net(rows: &[(Sign, u128)]) -> Net {
        rows.iter().fold(Net::default(), |net, &(sign, amount)| net.add(sign, amount))
    }

    #[test]
    fn sums_past_128_bits_on_the_way_do_not_matter() {
        let mut rows = [(Plus, MAX), (Plus, MAX), (Plus, 3), (Minus, MAX), (Minus, MAX)];
        for _ in 0..rows.len() {
            assert_eq!(net(&rows).applied_to(4), Ok(7));
            rows.rotate_left(1);
        }
    }

    #[test]
    fn the_ends_of_the_range_are_exact() {
        assert_eq!(net(&[(Plus, MAX - 1)]).applied_to(1), Ok(MAX));
        assert_eq!(net(&[(Plus, MAX)]).applied_to(1), Err(OutOfRange::Overflow));
        assert_eq!(net(&[(Minus, MAX)]).applied_to(MAX), Ok(0));
        let overdraft = |high, low| Err(OutOfRange::Overdraft { by: Total { high, low } });
        assert_eq!(net(&[(Minus, MAX), (Minus, 1)]).applied_to(MAX), overdraft(0, 1));
        assert_eq!(net(&[(Minus, MAX), (Minus, 8)]).applied_to(0), overdraft(1, 7));
    }
}
