//! JSON Lines: one object a line, with the CSV columns as its keys.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::{fmt, mem};

use rootbook_submit::Kind;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::blocks::split_line;
use super::columns::{Columns, ROLES};
use super::row::{BYTE_ORDER_MARK, RawRow, Wanted, amount_column};
use super::scan::length_until;
use super::spare::{self, Watch};
use crate::{Cause, Error};

/// Values stay raw, so that one of the wrong type is reported by its key and never by its contents.
#[derive(Default)]
struct Object<'a> {
    /// In the order of [`ROLES`]. A `null` is as good as none.
    ours: [Option<&'a RawValue>; 4],
    /// Spare keys whose values may change what the row means.
    watched: Vec<(Cow<'a, str>, &'a RawValue, Watch)>,
    doubt: Option<Cause>,
}

struct ObjectReader<'c>(&'c Columns, Wanted);

impl<'a> Visitor<'a> for ObjectReader<'_> {
    type Value = Object<'a>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Object<'a>, M::Error> {
        let Self(columns, wanted) = self;
        let mut object = Object::default();
        let mut is_seen = [false; ROLES.len()];
        while let Some((Text(key), value)) = map.next_entry::<Text, Option<&RawValue>>()? {
            match columns.role_of(&key) {
                Some(role) if mem::replace(&mut is_seen[role], true) => {
                    return Err(de::Error::duplicate_field(ROLES[role]));
                }
                Some(role) => object.ours[role] = value,
                None if columns.are_stated() => {}
                None => match spare::check_name(&key, wanted) {
                    Ok(watch) => object
                        .watched
                        .extend(value.zip(watch).map(|(value, watch)| (key, value, watch))),
                    Err(doubt) => _ = object.doubt.get_or_insert(doubt),
                },
            }
        }
        Ok(object)
    }
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Object<'a> {
    fn parse(line: &'a str, columns: &Columns, wanted: Wanted) -> Result<(Self, Kind), Cause> {
        if line.starts_with(BYTE_ORDER_MARK) {
            return Err(Cause::ByteOrderMark);
        } else if !line.trim_start().starts_with('{') {
            return Err(Cause::NotJson("it does not start with `{`".to_owned()));
        }
        let mut json = serde_json::Deserializer::from_str(line);
        let object = json.deserialize_map(ObjectReader(columns, wanted));
        let mut object = object.and_then(|it| json.end().map(|()| it)).map_err(|error| {
            // The parser sees one line at a time, so its own line number would mislead.
            Cause::NotJson(error.to_string().replace(" at line 1 column ", " at column "))
        })?;
        let [.., balance, change] = object.ours;
        let kind = wanted.kind_with(balance.is_some(), change.is_some())?;
        columns.require(|role| object.ours[role].is_some())?;
        let has_account = object.ours[0].is_some();
        object.doubt.take().filter(|_| has_account).map_or(Ok((object, kind)), Err)
    }
}

fn string<'a>(key: &'static str, value: Option<&'a RawValue>) -> Result<Cow<'a, str>, Cause> {
    let value = value.ok_or(Cause::MissingValue(key))?;
    serde_json::from_str(value.get()).map(|Text(text)| text).map_err(|_| Cause::NotAString(key))
}

/// The lines that are not blank, with their numbers.
fn lines(mut text: &str, first_line: u64) -> impl Iterator<Item = (u64, &str)> {
    let all = std::iter::from_fn(move || {
        let (line, rest) = (!text.is_empty()).then(|| split_line(text))?;
        text = rest;
        Some(line)
    });
    (first_line..).zip(all).filter(|(_, line)| !line.trim().is_empty())
}

/// The kind of the first row, and its line, if `text` is JSON Lines.
pub fn recognise(
    text: &str,
    columns: &Columns,
    wanted: Wanted,
) -> Result<Option<(Kind, u64)>, Error> {
    let Some((line, first)) = lines(text, 1).next() else { return Err(Cause::Empty.at(1)) };
    let first = first.trim();
    if first.strip_prefix('[').is_some_and(|rest| rest.is_empty() || rest.trim().starts_with('{')) {
        return Err(Cause::NotJson("this file is one array".to_owned()).at(line));
    }
    if !first.starts_with('{') {
        return Ok(None);
    }
    Object::parse(first, columns, wanted)
        .map(|(_, kind)| Some((kind, line)))
        .map_err(|cause| cause.at(line))
}

/// Those of the first row.
pub fn keys(text: &str) -> Vec<String> {
    let first = lines(text, 1).next().and_then(|(_, line)| serde_json::from_str(line).ok());
    first.map_or(Vec::new(), |it: BTreeMap<String, de::IgnoredAny>| it.into_keys().collect())
}

pub fn rows(
    text: &str,
    first_line: u64,
    kind: Kind,
    columns: &Columns,
    wanted: Wanted,
    mut take: impl FnMut(RawRow) -> Result<(), Cause>,
) -> Result<(), Error> {
    lines(text, first_line).try_for_each(|(line, text)| {
        row(line, text, Some(kind), columns, wanted, |_, raw| take(raw))
            .map_err(|cause| cause.at(line))
    })
}

/// `expected` is the kind of the rows before it.
pub fn row(
    line: u64,
    text: &str,
    expected: Option<Kind>,
    columns: &Columns,
    wanted: Wanted,
    take: impl FnOnce(Kind, RawRow) -> Result<(), Cause>,
) -> Result<(), Cause> {
    let usual =
        usual_row(line, text).filter(|_| wanted == Wanted::Amounts && !columns.are_stated());
    if let Some((kind, raw)) = usual.filter(|(kind, _)| expected.is_none_or(|it| it == *kind)) {
        return take(kind, raw);
    }
    let (object, kind) = Object::parse(text, columns, wanted)?;
    if expected.is_some_and(|expected| kind != expected) {
        return Err(Cause::BalancesAndChanges);
    }
    let [account, asset, balance, change] = object.ours;
    let account = string("account", account)?;
    let (asset, amount) = match (wanted, asset) {
        (Wanted::Accounts, None) => Default::default(),
        (Wanted::Accounts, asset) => (string("asset", asset)?, Cow::default()),
        (Wanted::Amounts, asset) => {
            (string("asset", asset)?, string(amount_column(kind), balance.or(change))?)
        }
    };
    for (key, value, watch) in &object.watched {
        watch.check(key, value.get(), kind, &amount)?;
    }
    take(kind, RawRow { line, account: &account, asset: &asset, amount: &amount })
}

/// A row as programs nearly always write it: our three keys in their order, with no escapes. The
/// full parser gives the same for it, and takes three times as long.
fn usual_row(line: u64, text: &str) -> Option<(Kind, RawRow<'_>)> {
    let (account, rest) = member(text.strip_prefix('{')?, r#""account":"#)?;
    let (asset, rest) = member(rest.strip_prefix(',')?, r#""asset":"#)?;
    let rest = rest.strip_prefix(',')?;
    let (kind, (amount, rest)) = match member(rest, r#""change":"#) {
        Some(change) => (Kind::Changes, change),
        None => (Kind::Balances, member(rest, r#""balance":"#)?),
    };
    matches!(rest, "}" | "}\r").then_some((kind, RawRow { line, account, asset, amount }))
}

/// The plain string that follows `key`, and the text after it.
#[inline(always)]
fn member<'a>(text: &'a str, key: &str) -> Option<(&'a str, &'a str)> {
    let unspaced = |text: &'a str| text.strip_prefix(' ').unwrap_or(text);
    let text = unspaced(unspaced(text).strip_prefix(key)?).strip_prefix('"')?;
    let ends = |byte: u8| (byte == b'"') | (byte == b'\\') | (byte < b' ');
    let (value, rest) = text.split_at(length_until(text.as_bytes(), ends));
    Some((value, rest.strip_prefix('"')?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_usual_row_reads_as_it_does_by_the_full_parser_whatever_is_put_in_or_taken_out() {
        let read = |text: &str| {
            let mut read = None;
            let keep = |kind, raw: RawRow| {
                read = Some((kind, [raw.account, raw.asset, raw.amount].map(str::to_owned)));
                Ok(())
            };
            row(1, text, None, &Columns::default(), Wanted::Amounts, keep).ok().and(read)
        };
        for text in [
            r#"{"account":"a name of more than sixteen bytes","asset":"BTC","change":"-1.5"}"#,
            r#"{"account": "k", "asset": "", "balance": "7"}"#,
        ] {
            assert!(usual_row(1, text).is_some());
            for (at, cut) in (0..text.len()).flat_map(|at| [(at, 0), (at, 1)]) {
                for put in ["", "\"", "\\", "\\n", "\t", "\r", " ", ",", "}", "é", "\u{7f}"] {
                    let text = [&text[..at], put, &text[at + cut..]].concat();
                    // No usual row starts with a space.
                    assert_eq!(read(&text), read(&format!(" {text}")), "{text}");
                }
            }
        }
    }
}
