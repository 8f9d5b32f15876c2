//! A statement's text, written as its lines come.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

use clap::ValueEnum;
use jiff::Timestamp;
use rootbook_history::{Heading, StatementSink};
use rootbook_protocol::{AccountStatement, Amount, Asset, Balance, Change, Header};
use serde::Serialize;

use crate::listing::{self, Cell, Row};

const COLUMNS: [&str; 8] = ["account", "line", "batch", "id", "time", "asset", "change", "balance"];

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    Json,
    Csv,
}

impl Format {
    pub fn named_by(path: Option<&Path>) -> Self {
        let is_csv =
            path.and_then(Path::extension).is_some_and(|it| it.eq_ignore_ascii_case("csv"));
        if is_csv { Self::Csv } else { Self::Json }
    }

    pub fn extension(self) -> &'static str {
        match self {
            Self::Json => "json",
            Self::Csv => "csv",
        }
    }
}

pub struct Writer<W> {
    text: Text,
    unwritten: Vec<u8>,
    held_bytes: usize,
    target: W,
    changes: u64,
}

enum Text {
    Json(Json),
    Csv(Csv),
}

impl<W: Write> Writer<W> {
    /// It holds up to `held_bytes` back until the statement is closed.
    pub fn new(format: Format, target: W, held_bytes: usize) -> Self {
        let text = match format {
            Format::Json => Text::Json(Json { gap: "\n  " }),
            Format::Csv => Text::Csv(Csv::default()),
        };
        Self { text, unwritten: Vec::new(), held_bytes, target, changes: 0 }
    }

    pub fn on_one_line(mut self, is_wanted: bool) -> Self {
        if let (Text::Json(json), true) = (&mut self.text, is_wanted) {
            json.gap = "";
        }
        self
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    fn write_if_over(&mut self, bytes: usize) -> io::Result<()> {
        if self.unwritten.len() <= bytes {
            return Ok(());
        }
        let written = self.target.write_all(&std::mem::take(&mut self.unwritten));
        written.and_then(|()| self.target.flush()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write the statement: {error}"))
        })
    }
}

impl<W: Write + Send> StatementSink for Writer<W> {
    fn open(&mut self, heading: &Heading) -> io::Result<()> {
        match &mut self.text {
            Text::Json(json) => json.open(heading, &mut self.unwritten),
            Text::Csv(csv) => csv.open(heading, &mut self.unwritten),
        }
        self.write_if_over(self.held_bytes)
    }

    fn push(&mut self, changes: &[Change]) -> io::Result<()> {
        for some in changes.chunks(4096) {
            for change in some {
                match &mut self.text {
                    Text::Json(json) => json.line(change, self.changes, &mut self.unwritten),
                    Text::Csv(csv) => csv.line(change, &mut self.unwritten),
                }
                self.changes += 1;
            }
            self.write_if_over(self.held_bytes)?;
        }
        Ok(())
    }

    fn close(&mut self, statement: &AccountStatement) -> io::Result<()> {
        let closing = &statement.closing_receipt.header.header;
        match &self.text {
            Text::Json(json) => json.close(statement, &mut self.unwritten),
            Text::Csv(csv) => csv.end("closing", closing, &statement.closing, &mut self.unwritten),
        }
        self.write_if_over(0)
    }
}

struct Json {
    /// Before each field and each change.
    gap: &'static str,
}

impl Json {
    fn open(&self, heading: &Heading, out: &mut Vec<u8>) {
        self.field('{', "version", AccountStatement::VERSION, out);
        self.field(',', "account", heading.account, out);
        self.field(',', "from_ms", heading.period.from_ms, out);
        self.field(',', "to_ms", heading.period.to_ms, out);
        self.field(',', "assets", heading.assets, out);
        self.field(',', "opening", heading.opening, out);
        out.extend(format!(",{}\"changes\": [", self.gap).as_bytes());
    }

    fn line(&self, change: &Change, earlier: u64, out: &mut Vec<u8>) {
        out.extend((earlier > 0).then_some(b','));
        out.extend(self.gap.as_bytes());
        out.extend(self.gap.trim_start_matches('\n').as_bytes());
        serde_json::to_writer(out, change).expect("memory takes any text");
    }

    fn close(&self, statement: &AccountStatement, out: &mut Vec<u8>) {
        out.extend(format!("{}]", self.gap).as_bytes());
        self.field(',', "closing", &statement.closing, out);
        self.field(',', "opening_receipt", &statement.opening_receipt, out);
        self.field(',', "closing_receipt", &statement.closing_receipt, out);
        self.field(',', "credential", &statement.credential, out);
        self.field(',', "signatures", &statement.signatures, out);
        out.extend(format!("{}}}\n", self.gap.trim_end_matches(' ')).as_bytes());
    }

    fn field(&self, after: char, name: &str, value: impl Serialize, out: &mut Vec<u8>) {
        out.extend(format!("{after}{}\"{name}\": ", self.gap).as_bytes());
        serde_json::to_writer(out, &value).expect("memory takes any text");
    }
}

#[derive(Default)]
struct Csv {
    account: String,
    balances: BTreeMap<Asset, Amount>,
}

impl Csv {
    fn open(&mut self, heading: &Heading, out: &mut Vec<u8>) {
        self.account = heading.account.to_string();
        self.balances = heading.opening.iter().map(|held| (held.asset, held.balance)).collect();
        out.extend(format!("{}\n", COLUMNS.join(",")).as_bytes());
        self.end("opening", &heading.period.opening, heading.opening, out);
    }

    fn line(&mut self, change: &Change, out: &mut Vec<u8>) {
        let before = self.balances.insert(change.asset, change.balance).unwrap_or_default();
        let sign = if change.balance < before { "-" } else { "" };
        let step = Amount(change.balance.0.abs_diff(before.0));
        self.row("change", change, Cell::Ours(format!("{sign}{step}")), out);
    }

    fn end(&self, kind: &str, header: &Header, balances: &[Balance], out: &mut Vec<u8>) {
        let Header { batch, id, time_ms, .. } = *header;
        for &Balance { asset, balance } in balances {
            self.row(kind, &Change { batch, id, time_ms, asset, balance }, Cell::Empty, out);
        }
    }

    fn row(&self, kind: &str, change: &Change, step: Cell, out: &mut Vec<u8>) {
        let time = Timestamp::from_millisecond(change.time_ms.try_into().unwrap_or(i64::MAX));
        let cells = [
            Cell::Text(&self.account),
            Cell::Ours(kind.into()),
            Cell::Count(change.batch.0),
            // A spreadsheet would round a long one.
            Cell::Text(&change.id.to_string()),
            time.map_or(Cell::Count(change.time_ms), |time| Cell::Ours(format!("{time:.3}"))),
            Cell::Text(change.asset.as_str()),
            step,
            Cell::Ours(change.balance.to_string()),
        ];
        listing::Format::Csv.encode(Row { columns: &COLUMNS, cells: &cells }, out);
    }
}
