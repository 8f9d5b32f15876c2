# Rounded amounts in other forms, such as `123.5E+9`, `1.23E+8` and `1.23457E11`, are saved as exact

**Found by** a model that tested the newest fixes.

**Trigger** Plain use, with a less usual number format. Minor.

**How it shows** Rounded amounts such as `123.5E+9` (Excel's built-in format `##0.0E+0`), `123.46E+09`, `1.23E+8` and `1.23457E11` are still padded with zeros and saved as exact.

**Cause** `is_rounded`, crates/books/src/read/number.rs, wants one digit before the mark, a plus, and two digits of exponent.

**Fix** An amount of nine digits or more is refused in any form, if it shows several digits and stops short of the units.

**Cost** A decimal type's exact `1.23E+8` looks the same, and is refused in CSV too. `1.2E+3` and `5e9` still pass, as does everything in JSON Lines.

**Test** `an_amount_that_a_spreadsheet_rounded_is_refused` in `crates/books/tests/readings.rs`, seen to fail without the fix.
