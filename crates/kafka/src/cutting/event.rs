//! An event: `{"id": TEXT, "rows": [ROW, ...]}`, whose rows go into one batch together. It may have `flows`.

use std::borrow::Cow;
use std::ops::Range;

use rootbook_books::{Columns, read_json_flows, read_json_row};
use rootbook_exchange::{Asset, Flows, Kind, Row, Sign};
use serde::Deserialize;
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};

/// The start of an id's SHA-256, so that a long id takes no more memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EventId(pub(super) [u8; 16]);

#[derive(Clone, Debug)]
pub struct Event {
    pub id: EventId,
    /// Of its rows, to tell a repeat from another event with the same id.
    pub checksum: u32,
    /// Few events have any.
    pub flows: Option<Flows>,
    accounts: String,
    changes: Vec<Change>,
}

#[derive(Clone, Debug)]
struct Change {
    account: Range<usize>,
    asset: Asset,
    sign: Sign,
    amount: u128,
}

/// Values stay raw, so that no message repeats an account. Other keys are the exchange's own.
#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    rows: Option<Vec<&'a RawValue>>,
    #[serde(borrow)]
    flows: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Fields<'a> {
    fn parse(value: &'a [u8]) -> Result<(EventId, Self), String> {
        let text = str::from_utf8(value).map_err(|_| "it is not UTF-8 text")?;
        let text = text.trim_start_matches('\u{feff}').trim_start();
        if !text.starts_with('{') {
            return Err("it is not a JSON object".into());
        }
        let fields: Self = serde_json::from_str(text).map_err(|error| match error.is_data() {
            true => "it must have `id` once, and `rows` once, as a list".to_owned(),
            false => format!("it is not JSON: {error}"),
        })?;
        let id = fields.id.and_then(|id| serde_json::from_str(id.get()).ok());
        let Text(id) = id
            .filter(|Text(id)| !id.is_empty())
            .ok_or("its `id` must be a string that is not empty")?;
        let id = EventId(*Sha256::digest(id.as_bytes()).first_chunk().expect("a digest is longer"));
        Ok((id, fields))
    }
}

impl EventId {
    /// Even if the event's rows are refused.
    pub(super) fn of(value: &[u8]) -> Option<Self> {
        Fields::parse(value).ok().map(|(id, _)| id)
    }
}

impl Event {
    /// The error says what is wrong with it.
    pub fn parse(value: &[u8], columns: &Columns) -> Result<Self, String> {
        let (id, Fields { rows, flows, .. }) = Fields::parse(value)?;
        let rows = rows.ok_or("it has no `rows`")?;
        let flows = flows.map(|it| read_json_flows(it.get())).transpose();
        let mut event = Self {
            id,
            checksum: 0,
            flows: flows.map_err(|cause| format!("its flows: {cause}"))?,
            accounts: String::with_capacity(16 * rows.len()),
            changes: Vec::with_capacity(rows.len()),
        };
        let mut checksum = crc32fast::Hasher::new();
        for (number, row) in (1..).zip(rows) {
            let kind = read_json_row(row.get(), columns, |row| event.push(row, &mut checksum));
            if kind.map_err(|cause| format!("row {number}: {cause}"))? != Kind::Changes {
                return Err(format!("row {number}: an event's rows have `change`, not `balance`"));
            }
        }
        event.checksum = checksum.finalize();
        Ok(event)
    }

    fn push(&mut self, row: Row<'_>, checksum: &mut crc32fast::Hasher) {
        let Row { account, asset, sign, amount } = row;
        checksum.update(account.as_bytes());
        checksum.update(&[sign as u8]);
        checksum.update(asset.as_str().as_bytes());
        checksum.update(&amount.to_le_bytes());
        let start = self.accounts.len();
        self.accounts.push_str(account);
        self.changes.push(Change { account: start..self.accounts.len(), asset, sign, amount });
    }

    pub fn row_count(&self) -> usize {
        self.changes.len()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.changes.iter().map(|change| Row {
            account: &self.accounts[change.account.clone()],
            asset: change.asset,
            sign: change.sign,
            amount: change.amount,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW: &str = r#"{"account": "kim", "asset": "BTC", "change": "-1.5"}"#;

    fn parse(text: &str) -> Result<Event, String> {
        Event::parse(text.as_bytes(), &Columns::default())
    }

    #[test]
    fn the_way_an_event_is_written_changes_neither_its_id_nor_its_rows() {
        let plain = parse(&format!(r#"{{"id":"é","rows":[{ROW}]}}"#)).unwrap();
        let untidy = "\u{feff} {\"at\": 5, \"rows\": [\n{\"change\": \"-1.50\",\r\n\"asset\": \"btc\", \
                      \"account\": \"\\u006bim\"}], \"id\": \"\\u00e9\"}\n";
        let untidy = parse(untidy).unwrap();
        assert_eq!((untidy.id, untidy.checksum), (plain.id, plain.checksum));
        assert!(untidy.rows().eq(plain.rows()));
    }

    #[test]
    fn a_bad_event_is_told_by_its_cause_and_never_by_its_account() {
        let with_row = |row: &str| format!(r#"{{"id": "1", "rows": [{ROW}, {row}]}}"#);
        for (text, cause) in [
            (String::new(), "not a JSON object"),
            (format!(r#"["1", [{ROW}]]"#), "not a JSON object"),
            (format!(r#"{{"id": "1", "rows": [{ROW}"#), "not JSON"),
            (format!(r#"{{"id": "1", "rows": []}} {ROW}"#), "not JSON"),
            (format!(r#"{{"rows": [{ROW}]}}"#), "`id` must be a string"),
            (format!(r#"{{"id": 1, "rows": [{ROW}]}}"#), "`id` must be a string"),
            (format!(r#"{{"id": "", "rows": [{ROW}]}}"#), "`id` must be a string"),
            (r#"{"id": "1"}"#.into(), "no `rows`"),
            (r#"{"id": "1", "rows": "kim"}"#.into(), "as a list"),
            (format!(r#"{{"id": "1", "rows": [], "rows": [{ROW}]}}"#), "`rows` once"),
            (with_row(r#""kim""#), "row 2: "),
            (with_row(&ROW.replace(r#""-1.5""#, "-1.5")), "row 2: "),
            (with_row(&ROW.replace("-1.5", "1,000")), "with a decimal point, and no mark"),
            (with_row(&ROW.replace("-1.5", "1,5")), "with a decimal point, and no mark"),
            (with_row(&ROW.replace("change\": \"-", "balance\": \"")), "not `balance`"),
        ] {
            let said = parse(&text).unwrap_err();
            assert!(said.contains(cause) && !said.contains("kim"), "{text}: {said}");
            assert!(!said.contains("--"), "the connector takes no flag for that: {said}");
        }
    }
}
