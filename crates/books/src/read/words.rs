//! The words of a column's name or value, such as `dr`, `cr` and `flag` in `DrCr_flag2`.

/// It is compared without regard to case, and allocates nothing.
#[derive(Clone, Copy)]
pub struct Word<'a>(&'a str);

impl Word<'_> {
    /// `list` has words in lower case, with spaces between.
    pub fn is_in(self, list: &str) -> bool {
        list.split(' ').any(|word| word.eq_ignore_ascii_case(self.0))
    }

    /// For a name that a database has folded to one case, such as `ORDERSIDE`.
    pub fn ends_with_any(self, list: &str) -> bool {
        let end = |length: usize| self.0.get(self.0.len().checked_sub(length)?..);
        list.split(' ').any(|it| end(it.len()).is_some_and(|end| end.eq_ignore_ascii_case(it)))
    }
}

/// Words end at anything but an ASCII letter, and where a capital begins a new one.
pub fn words(text: &str) -> impl Iterator<Item = Word<'_>> + Clone {
    let mut rest = text;
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(|char: char| !char.is_ascii_alphabetic());
        let bytes = rest.as_bytes();
        let is_lower = |at: usize| bytes.get(at).is_some_and(u8::is_ascii_lowercase);
        let is_end = |&at: &usize| {
            let is_capital = bytes[at].is_ascii_uppercase();
            !bytes[at].is_ascii_alphabetic() || is_capital && (is_lower(at - 1) || is_lower(at + 1))
        };
        let word;
        (word, rest) = rest.split_at((1..bytes.len()).find(is_end).unwrap_or(bytes.len()));
        (!word.is_empty()).then_some(Word(word))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_end_at_marks_digits_and_capitals() {
        for (text, expected) in [
            ("DrCr_flag2", "Dr Cr flag"),
            ("Side (B/S)", "Side B S"),
            ("FIXOrderSIDE", "FIX Order SIDE"),
            ("__é備考", ""),
        ] {
            assert_eq!(Vec::from_iter(words(text).map(|word| word.0)).join(" "), expected);
        }
    }
}
