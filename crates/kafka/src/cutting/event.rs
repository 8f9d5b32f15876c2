//! An event: `{"id": TEXT, "rows": [ROW, ...]}`, whose rows go into one batch together. It may have `flows`.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;

use rootbook_books::{Columns, read_json_flows, read_json_row};
use rootbook_exchange::{Asset, Flows, Kind, Row, Sign};
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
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
#[derive(Default)]
struct Fields<'a> {
    id: Option<&'a RawValue>,
    rows: Option<Vec<&'a RawValue>>,
    flows: Option<&'a RawValue>,
    is_deleted: bool,
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an event")
    }

    fn visit_map<Map: MapAccess<'a>>(mut self, mut map: Map) -> Result<Self, Map::Error> {
        let mut seen = [false; 3];
        while let Some(Text(key)) = map.next_key()? {
            let Some(at) = ["id", "rows", "flows"].iter().position(|own| *own == key) else {
                self.is_deleted |= says_deleted(&key, map.next_value::<&RawValue>()?.get());
                continue;
            };
            match at {
                _ if std::mem::replace(&mut seen[at], true) => {
                    return Err(de::Error::custom("twice"));
                }
                0 => self.id = map.next_value()?,
                1 => self.rows = map.next_value()?,
                _ => self.flows = map.next_value()?,
            }
        }
        Ok(self)
    }
}

/// As the tools that copy a table's changes mark a row that was deleted. Words such as `cancel` are no
/// mark here: an event may well tell of a cancelled order, and give the funds back.
fn says_deleted(key: &str, value: &str) -> bool {
    let is_any = |text: &str, words: &str| words.split(',').any(|it| text.eq_ignore_ascii_case(it));
    let (key, value) = (key.trim_start_matches('_'), value.trim_matches('"'));
    if is_any(key, "op,operation") {
        return is_any(value, "d,delete");
    }
    let marks =
        "deleted,is_deleted,isdeleted,deleted_at,deletedat,fivetran_deleted,ab_cdc_deleted_at";
    is_any(key, marks) && !is_any(value, ",null,false,f,no,n,0")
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
        let mut json = serde_json::Deserializer::from_str(text);
        let fields = json.deserialize_map(Self::default()).and_then(|it| json.end().map(|()| it));
        let fields = fields.map_err(|error| match error.is_data() {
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
        let (id, Fields { rows, flows, is_deleted, .. }) = Fields::parse(value)?;
        if is_deleted && !columns.are_stated() {
            let way_on = "To ignore all other keys, give `--columns change=change`";
            return Err(format!("a key beside its `rows` marks it as deleted. {way_on}"));
        }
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

    /// A table of events that is emptied sends each again, marked so, and past the window it applied twice.
    #[test]
    fn an_event_that_is_marked_as_deleted_is_refused_unless_the_columns_are_stated() {
        let with = |key: &str| format!(r#"{{"id": "1", {key}, "rows": [{ROW}]}}"#);
        for key in [r#""__deleted": "true""#, r#""Deleted": true"#, r#""__op": "d""#] {
            assert!(parse(&with(key)).unwrap_err().contains("as deleted"), "{key}");
            assert!(Event::parse(with(key).as_bytes(), &"change=change".parse().unwrap()).is_ok());
        }
        for key in [r#""__deleted": "false""#, r#""deleted_at": null"#, r#""op": "cancel""#] {
            assert!(parse(&with(key)).is_ok(), "{key}");
        }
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
