//! An amount as digits and a power of ten. Few assets use all 18 decimals, so most end in zeros.

use crate::plain::{MINUS_BIT, put_digits, take_byte, take_digits};
use crate::{Malformed, Sign};

/// What assets with 18, 9, 8, 6, 4, 2 and no decimals leave unused. With a sign and a length, no
/// more than seven fit in a byte.
const POWERS: [Power; 7] = [
    Power::of_ten(0),
    Power::of_ten(9),
    Power::of_ten(10),
    Power::of_ten(12),
    Power::of_ten(14),
    Power::of_ten(16),
    Power::of_ten(18),
];
/// Digits take 0 to 16 bytes.
const LENGTHS: u8 = 17;

struct Power {
    exponent: u32,
    value: u128,
    /// Times five to the exponent, this is 1 modulo 2^128.
    inverse: u128,
    largest_quotient: u128,
}

impl Power {
    const fn of_ten(exponent: u32) -> Self {
        let (value, inverse_of_five) = (10u128.pow(exponent), u128::MAX / 5 * 4 + 1);
        let inverse = inverse_of_five.wrapping_pow(exponent);
        Self { exponent, value, inverse, largest_quotient: u128::MAX / value }
    }

    /// The quotient if it is exact, and otherwise more than the largest. Dividing a `u128` would
    /// take longer than all the rest of packing a row.
    fn quotient(&self, amount: u128) -> u128 {
        amount.wrapping_mul(self.inverse).rotate_right(self.exponent)
    }
}

pub fn put(out: &mut Vec<u8>, sign: Sign, amount: u128) {
    let divides = |power: &&Power| power.quotient(amount) <= power.largest_quotient;
    let highest = POWERS[1..].iter().filter(divides).count();
    put_digits(out, sign.bit() + LENGTHS * highest as u8, POWERS[highest].quotient(amount));
}

pub fn take(rest: &mut &[u8]) -> Result<(Sign, u128), Malformed> {
    let marker = take_byte(rest)?;
    let form = marker & !MINUS_BIT;
    let power = POWERS.get(usize::from(form / LENGTHS)).ok_or(Malformed::Format)?;
    let amount = take_digits(rest, form % LENGTHS)?.checked_mul(power.value);
    Ok((Sign::of_marker(marker), amount.ok_or(Malformed::Format)?))
}
