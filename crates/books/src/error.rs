//! What can be wrong with a file. No message repeats an account.

use std::io;

use rootbook_protocol::{AmountError, AssetListError, BatchId, NameError};
use rootbook_submit::BadFlows;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Mend the file. Lines count from 1.
    #[error("line {line}: {cause}")]
    Line { line: u64, cause: Cause },
    #[error("cannot be read: {0}")]
    Read(io::Error),
    /// The file may be sound: free some disk space and try again.
    #[error("cannot write while loading: {0}")]
    Write(io::Error),
    #[error("loading was interrupted")]
    Interrupted,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    #[error("the file is empty; even a batch with no rows needs its CSV header")]
    Empty,
    #[error("this is not UTF-8 text; save the file as CSV in UTF-8")]
    NotUtf8,
    #[error("this is {0}; {1}")]
    OtherFormat(&'static str, &'static str),
    #[error(
        "this row starts with a byte-order mark, as where two files were joined; remove the mark"
    )]
    ByteOrderMark,
    #[error("there are zero bytes in place of text, as a power cut leaves; write the file again")]
    Zeros,
    #[error(
        "the pipe ended with no line break, so its writer may have died in this row; \
         end the last row with one, or give the file itself (to curl with -T, and no type)"
    )]
    PipeCutShort,
    #[error(
        "the file ends with no line break, and nothing shows whether its writer has finished, as \
         with another user's file or a network drive; end the last row with one"
    )]
    MaybeCutShort,
    #[error(
        "this row lacks its last cells and its line break, so the file may be cut short; \
         if it is whole, end the row with a line break"
    )]
    LastRowCutShort,
    #[error(
        "the header seems to run on into the rows, as when curl's --data removes the line breaks; \
         send the file as it is, and end even a lone header with a line break"
    )]
    NoLineBreaks,
    #[error(
        "quotes join lines that look like rows of their own, as in an export that quotes nothing; \
         export it with all text quoted or as JSON Lines, or leave out the column with the quotes"
    )]
    RowsInQuotes,
    #[error("this row has no end within 1 MiB; is a quote left open?")]
    EndlessRow,
    #[error(
        "a quote is out of place or left open; quote the whole value, and double any quote in it"
    )]
    StrayQuote,
    #[error(
        "there is no header; expected account,asset,balance or account,asset,change, \
         or JSON Lines with nothing above the first object"
    )]
    NoHeader,
    #[error(
        "the header has other names for its columns; rename them `account`, `asset`, and either \
         `balance` for balances or `change` for credits and debits, or name them with --columns"
    )]
    OtherColumnNames,
    #[error(
        "the column `{name}` {meaning} and then remove that column, or say which to read with \
         --columns account=NAME,asset=NAME and change=NAME or balance=NAME"
    )]
    DoubtfulColumn { name: String, meaning: Meaning },
    #[error("there is no column `{0}`, which --columns names")]
    NoStatedColumn(String),
    #[error("there is no account, asset and amount under the names in --columns {0}")]
    NoStatedColumns(String),
    #[error("the header is here again, as where two files were joined; remove this line")]
    RepeatedHeader,
    #[error("the header has no `{0}` column")]
    MissingColumn(&'static str),
    #[error("the header has more than one `{0}` column")]
    RepeatedColumn(&'static str),
    #[error("there is neither a `balance` nor a `change`")]
    NoAmounts,
    #[error("there are both a `balance` and a `change`; a file holds one or the other")]
    BalancesAndChanges,
    #[error("a dump of the books holds a `balance`, not a `change`")]
    ChangesInDump,
    #[error(
        "this looks like a row, but the header is below it, on line {header_line}; \
         move it down, or remove it if it is a title"
    )]
    RowAboveHeader { header_line: u64 },
    #[error(
        "the header has {expected} columns but this row has {found}{}",
        if found > expected { "; quote any value that holds the separator" } else { "" }
    )]
    CellCount { found: usize, expected: usize },
    #[error("expected JSON Lines, with one object a line, but {0}")]
    NotJson(String),
    #[error("there is no `{0}`")]
    MissingValue(&'static str),
    #[error("`{0}` must be a JSON string, since a JSON number can lose digits")]
    NotAString(&'static str),
    #[error("the account has spaces around it; quote it if they belong to it, or else remove them")]
    UnquotedSpaces,
    #[error("the account has {0}; quote the account if that belongs to it, or else remove it")]
    UnquotedMark(String),
    #[error(
        r"the account is \N, which a database writes for no value; quote it if that is its name"
    )]
    UnquotedNull,
    #[error(
        "the account has a backslash that may be a database's escape; \
         export the file with no escapes, and quote the account if it is exact"
    )]
    UnquotedEscape,
    #[error(
        "the account looks like a long number that a spreadsheet has rounded; export the file again \
         with that column as text, or quote every cell of the row if the account is exact"
    )]
    RoundedAccount,
    #[error(
        "the amount looks like a long number that a spreadsheet has rounded; export the file again \
         with every digit of that column, and no exponent"
    )]
    RoundedAmount,
    #[error(
        "the account looks like what a spreadsheet shows in place of a value; mend that cell, or \
         quote the account if that is its name"
    )]
    SpreadsheetError,
    #[error(
        "the account starts with an apostrophe, which rootbook's CSV lists add for spreadsheets; \
         make the list with --format jsonl"
    )]
    MarkedAsText,
    #[error("the account is {0} bytes long, but {rule}", rule = NameError::Account)]
    Account(usize),
    #[error("the value under `asset` is not an asset: {}", NameError::Asset)]
    Asset,
    #[error("the asset ends in a full stop; quote it if that belongs to it, or else remove it")]
    UnquotedFullStop,
    #[error(transparent)]
    TooManyAssets(#[from] AssetListError),
    #[error("the amount is not a decimal number")]
    NotANumber,
    #[error(
        "the amount and the cell after it may be one amount with a comma, since some rows leave \
         out their last cells; quote the amount, or give every row all of its cells"
    )]
    SpiltAmount,
    #[error(
        "{} is ambiguous: its mark may start a fraction or group thousands; \
         write it another way, or give --decimal-mark",
        shown(.0)
    )]
    AmbiguousNumber(String),
    #[error(
        "{} does not use this file's decimal mark, {expected:?}; \
         write it like the others, or give --decimal-mark",
        shown(.value)
    )]
    MixedMarks { value: String, expected: char },
    #[error(
        "{} is ambiguous: write an amount with a decimal point, and no mark between thousands",
        shown(.0)
    )]
    CommaInMessage(String),
    #[error("the amount cannot be held exactly: {0}")]
    Amount(AmountError),
    #[error("the balance {} is negative; record debt as an asset of its own", shown(.0))]
    NegativeBalance(String),
    #[error("duplicate of line {first_line}: each account and asset may have only one balance")]
    Duplicate { first_line: u64 },
    #[error(
        "too many rows: this ledger takes at most {limit} in a batch (see `rootbook max-rows`)"
    )]
    TooManyRows { limit: u32 },
    #[error("this line is not UTF-8 text")]
    LineNotUtf8,
    #[error("this line has no end within 1 MiB; end each with a line feed")]
    EndlessLine,
    #[error(
        r#"expected {{"open": ID}}, a row with a `balance` or a `change`, or {{"close": ID, "rows": N}} with no other key but `closed_at` and `flows`"#
    )]
    NotRowOrMark,
    #[error(r#"no batch is open; begin each with {{"open": ID}}"#)]
    NothingOpen,
    #[error("id {id} is open, and must be closed first")]
    StillOpen { id: BatchId },
    #[error("wrong count: `rows` is {stated}, but the batch has {found}")]
    WrongCount { stated: u64, found: u32 },
    #[error("`{0}` must be a whole number from 0 to 2^64 - 1")]
    NotWhole(&'static str),
    #[error(
        "`closed_at` must be a string with a date, a time and a zone, such as 2027-01-01T00:00:00Z"
    )]
    NotATime,
    #[error(r#"`flows` must give each asset's amount as a string, as in {{"BTC": "-1.5"}}"#)]
    NotFlows,
    #[error(transparent)]
    Flows(BadFlows),
    #[error("the header must come first, and be `{}`, with no other column", .0.join(","))]
    OtherHeader(&'static [&'static str]),
    #[error("this row has a cell that the header does not name; quote an amount that has a comma")]
    UnnamedCell,
    #[error("the file is larger than {most_mib} MiB")]
    LargeTable { most_mib: usize },
    #[error("a limit has no sign, even `most_out`")]
    NegativeLimit,
    #[error("`balanced` must be yes or no")]
    NotYesOrNo,
    #[error("an earlier line has this asset too")]
    RepeatedAsset,
}

/// What a spare column may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Meaning {
    #[error(
        "may mark this row as deleted or void, and it would still count. Give a deleted balance as 0, leave out a void change,"
    )]
    Deletion,
    #[error(
        "may say which way an amount goes, and only its sign is read. Give each debit a minus sign,"
    )]
    Side,
    #[error("may be the account, or a part of it. Put the whole account in one column,")]
    Account,
    #[error("may be the asset. Put the asset in one column,")]
    Asset,
    #[error("may be the amount, or give its scale. Put the whole amount in one column,")]
    Amount,
}

impl Cause {
    pub(crate) fn at(self, line: u64) -> Error {
        Error::Line { line, cause: self }
    }
}

/// An amount, cut short. Any other text may be an account in the wrong column, and is never shown.
fn shown(value: &str) -> String {
    match value.char_indices().nth(64) {
        Some((end, _)) => format!("{:?}...", &value[..end]),
        None => format!("{value:?}"),
    }
}

/// A message about a file, for those who may not learn amounts. Only `shown` puts digits in quotes.
pub fn without_amounts(message: &str) -> String {
    let parts = message.split('"').enumerate().map(|(at, part)| {
        let is_amount = at % 2 == 1 && part.contains(|char: char| char.is_ascii_digit());
        if is_amount { "..." } else { part }
    });
    Vec::from_iter(parts).join("\"")
}
