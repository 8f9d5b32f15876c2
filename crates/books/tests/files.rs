//! Files as people save them give the clean file's rows, or a message with the line and the cause.

use std::io::Cursor;

use rootbook_books::{Accounts, ArrivingFile, DecimalMark, Ending, Input, read_batch};
use rootbook_protocol::Amount;
use rootbook_submit::{Reason, Row, Sign};

fn input(file: impl AsRef<[u8]>) -> Input {
    Input::from_stream(Cursor::new(file.as_ref().to_vec()))
}

/// The rows as `account|asset|amount` with spaces between, or the message.
fn read_input(input: Input) -> String {
    let rows = match read_batch(input, 1_000_000) {
        Ok(file) => file.rows,
        Err(error) => return error.to_string(),
    };
    let rows = rows.read().unwrap().into_iter().map(shown);
    rows.collect::<Vec<_>>().join(" ")
}

fn shown(row: Row) -> String {
    let sign = if row.sign == Sign::Minus { "-" } else { "" };
    format!("{}|{}|{sign}{}", row.account, row.asset, Amount(row.amount))
}

/// The same as [`read_input`], with the file handed over `step` bytes at a time.
fn read_arriving(file: &[u8], step: usize) -> String {
    let (mut reader, mut rows) = (ArrivingFile::new(Ending::Closed, None, 1_000_000), Vec::new());
    let mut rest = file;
    loop {
        rest = &rest[reader.fill(&rest[..step.min(rest.len())])..];
        let is_full = reader.is_full();
        if is_full || rest.is_empty() {
            match reader.read(|_, row| rows.push(shown(row))) {
                Ok(_) if is_full => {}
                Ok(_) => return rows.join(" "),
                Err(error) => return error.to_string(),
            }
        }
    }
}

fn read(file: impl AsRef<[u8]>) -> String {
    let read = read_input(input(&file));
    assert!(read_arriving(file.as_ref(), 7) == read, "a file that arrives in parts reads alike");
    read
}

#[test]
fn every_way_of_saving_gives_the_same_rows() {
    let files = [
        "account,asset,balance\n07,BTC,0.5\nkim,USDT,1250.75\n",
        "\u{feff}account,asset,balance\r\n07,BTC,0.5\r\nkim,USDT,1250.75",
        "account,asset,balance\r07,BTC,0.5\rkim,USDT,1250.75\r",
        "account\tasset\tbalance\n07\tBTC\t0.5\nkim\tUSDT\t1250.75\n",
        "sep=;\naccount;asset;balance\n07;BTC;0,5\nkim;USDT;1.250,75\n",
        "account;asset;balance\n07;BTC;,5\nkim;USDT;1\u{a0}250,750\n",
        "account;asset;balance\n07;BTC;0.5\nkim;USDT;1'250.75\n",
        "Balance ,Note,ASSET,Account\n0.5,\"a,\nb\",btc,07\n+1250.75,, Usdt ,kim\n",
        "Books of \"Q3\", by account\n,,\n\naccount,asset,balance\n07,BTC,0.5\n\n  \n,,\nkim,USDT,1250.75\n,,\n",
        "\"account\",\"asset\",\"balance\"\r\n\"07\",\"BTC\",\"0.5\"\r\n\"kim\",\"USDT\",\"1,250.75\"",
        "asset, account, balance\nBTC, 07, 0.5\nUSDT, \"kim\", 1250.75\n",
        "account,asset,balance,\n07,BTC,5E-1,\nkim,USDT,1.25075e+03,\n",
        ",account,asset,balance\n0,07,BTC,0.50000000000000000000000\n1,kim,USDT,01250.75,,\n",
        "{\"account\":\"07\",\"asset\":\"BTC\",\"balance\":\"0.5\"}\r\n\r\n\
         {\"balance\":\"1250.75\",\"note\":[1],\"asset\":\"usdt\",\"account\":\"k\\u0069m\"}",
    ];
    for file in files {
        assert_eq!(read(file), "07|BTC|0.5 kim|USDT|1250.75", "{file:?}");
    }
    assert_eq!(read("account,asset,change"), "");
}

#[test]
fn accounts_are_taken_exactly() {
    let longest = "é".repeat(64);
    let accounts =
        [" a ", " ", "a,b", "a\"b", "\"", "a\r\nb", "\u{feff}a", "e\u{301}", "1E5", &longest];
    for account in accounts {
        let quoted = account.replace('"', "\"\"");
        assert_eq!(
            read(format!("account,asset,change\n\"{quoted}\",A,-1\n")),
            format!("{account}|A|-1")
        );
    }
    assert_eq!(read("account,asset,change\n#a b,A,1"), "#a b|A|1");
}

/// Each of these once credited an account that only looked like the one that was meant.
#[test]
fn what_an_export_leaves_in_an_account_is_refused_unless_it_is_quoted() {
    let cases = [
        ("\u{feff}kim", "byte-order mark"),
        ("ki\u{feff}m", "byte-order mark"),
        ("ï»¿kim", "byte-order mark"),
        ("\\N", "no value"),
        ("kim\0", "zero byte"),
        ("k\0i\0m", "zero byte"),
        ("kim\u{1a}", "U+001A"),
        ("\u{1b}[0mkim", "U+001B"),
        ("kim\u{200b}", "U+200B"),
        ("\u{202a}1001\u{202c}", "U+202A"),
        ("Jos\u{fffd}", "U+FFFD"),
        ("kim\u{a0}", "spaces around"),
        ("\u{3000}kim", "spaces around"),
    ];
    for (account, cause) in cases {
        let files = |account: &str| {
            [
                format!("account,asset,change\na,A,1\n{account},A,1\n"),
                format!("asset,change,account\nA,1,a\nA,1,{account}\n"),
            ]
        };
        for message in files(account).map(read) {
            assert!(message.starts_with("line 3: ") && message.contains(cause), "{message:?}");
        }
        for rows in files(&format!("\"{account}\"")).map(read) {
            assert_eq!(rows, format!("a|A|1 {account}|A|1"));
        }
    }
    // Joiners spell Persian words and emoji.
    for account in ["NULL", "\\n", "a\\N", "a\tb", "می\u{200c}رود", "👩\u{200d}💻", "account"]
    {
        assert_eq!(read(format!("account,asset,change\n{account},A,1")), format!("{account}|A|1"));
    }
}

#[test]
fn a_list_of_accounts_needs_only_that_column() {
    let listed = |file: &str| {
        let blocks = Accounts::read(input(file)).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let holders = blocks.map_err(|error| error.to_string())?.concat();
        let text = holders.iter().map(|holder| format!("{}{:?}", holder.account, holder.assets));
        Ok::<_, String>(text.collect::<String>())
    };
    assert_eq!(listed("Our users\n\nAccount\n07\nkim").unwrap(), "07[]kim[]");
    let blank_names = "account\n\" \"\n \n\"\"\n\"\r\n\"\n\"\u{a0}\"\n";
    assert_eq!(listed(blank_names).unwrap(), " []\r\n[]\u{a0}[]");
    assert_eq!(listed("account,balance\n07,1\n").unwrap(), "07[]");
    assert_eq!(listed("account,asset\n07,btc\n07,X\nkim,\n").unwrap(), "07[BTC, X]kim[]");
    assert!(listed("account\n07\nAccount\nkim").unwrap_err().starts_with("line 3: the header is"));
    assert!(listed("07\naccount\nkim").unwrap_err().starts_with("line 1: this looks like a row"));
    assert!(listed("account,asset,balance\n07,X,1\nTotal,,1").unwrap_err().starts_with("line 3"));
}

#[test]
fn amounts_are_exact_or_refused() {
    let cases = [
        ("1E-8", "0.00000001"),
        ("1e-18", "0.000000000000000001"),
        ("12.5e2", "1250"),
        ("100", "100"),
        ("100.", "100"),
        ("1.234", "1.234"),
        ("-0", "0"),
        ("(1,250.5)", "-1250.5"),
        ("0.25-", "-0.25"),
        ("0E-30", "0"),
        ("\u{2212}1,234,567", "-1234567"),
        ("340282366920938463463.374607431768211455", "340282366920938463463.374607431768211455"),
    ];
    for (written, meant) in cases {
        assert_eq!(
            read(format!("account,asset,change\na,A,\"{written}\"")),
            format!("a|A|{meant}")
        );
    }
    let refusals = [
        ("1e-19", "18 digits"),
        ("0.0000000000000000001", "18 digits"),
        ("340282366920938463463.374607431768211456", "at most 3402"),
        ("1e99", "at most 3402"),
        ("1,234", "ambiguous"),
        ("0,5", "decimal mark"),
    ];
    let nonsense = [
        "NaN", "inf", ".", "-", "--1", "1e", "1e9999", "0x10", "1_000", "1,23,4", "(-5)", "-5-",
        "(5", "５", "1.2.3",
    ];
    for (written, cause) in refusals.into_iter().chain(nonsense.map(|text| (text, "not a decimal")))
    {
        let message = read(format!("account,asset,change\na,A,\"{written}\""));
        assert!(message.starts_with("line 2: ") && message.contains(cause), "{written}: {message}");
    }
}

#[test]
fn a_mark_before_three_digits_is_settled_by_the_file_or_the_user() {
    let file = |amounts: [&str; 2]| {
        format!("account;asset;change\na;A;{}\nb;A;{}", amounts[0], amounts[1])
    };
    assert_eq!(read(file(["1,234", "0,5"])), "a|A|1.234 b|A|0.5");
    assert_eq!(read(file(["1.234", "0.5"])), "a|A|1.234 b|A|0.5");
    for doubtful in [["1,234", "2"], ["1.234", "2"], ["1.234", "0,5"], ["1,234", "0.5"]] {
        let message = read(file(doubtful));
        assert!(message.starts_with("line 2:") && message.contains("ambiguous"), "{message}");
    }
    assert!(read(file(["0,5", "0.5"])).starts_with("line 3:"));
    let stated = |mark| read_input(input(file(["1,234", "2"])).with_decimal_mark(Some(mark)));
    assert_eq!(stated(DecimalMark::Comma), "a|A|1.234 b|A|2");
    assert_eq!(stated(DecimalMark::Point), "a|A|1234 b|A|2");
}

#[test]
fn every_fault_names_its_line_and_cause() {
    let too_long = format!("account,asset,balance\n{},A,1", "x".repeat(129));
    let cases: &[(&[u8], u64, &str)] = &[
        (b"", 1, "empty"),
        (b"\xef\xbb\xbf\n \n", 1, "empty"),
        (b"a,A,1\n", 1, "no header"),
        (b"\xff\xfea\0c\0", 1, "UTF-8"),
        (b"a\0c\0c\0\n\0", 1, "UTF-16"),
        (b"\x1f\x8b\x08\0\0\0\0\0", 1, "gzip"),
        (b"PK\x03\x04\x14\0", 1, "workbook"),
        (b"user_id,currency,amount\n7,BTC,1\n", 1, "other names"),
        (b"Books\n\nuser;coin;sum\n", 3, "other names"),
        (b"account,asset,change\na,A,1\naccount,asset,change\n", 3, "here again"),
        (b"account,asset,change\na,A,1\n\xef\xbb\xbf\"b\",A,1\n", 3, "byte-order mark"),
        (b"{\"account\":\"a\",\"asset\":\"A\",\"change\":\"1\"}\n\xef\xbb\xbf{}", 2, "byte-order"),
        (b"account,asset,balance\ra,A,1\r\nJos\xe9,A,1\n", 3, "UTF-8"),
        (b"title\naccount,balance\n", 2, "no `asset` column"),
        (b"account,asset,amount\n", 1, "neither"),
        (b"account,asset,balance,change\n", 1, "both"),
        (b"account,asset,balance,Balance\n", 1, "more than one"),
        (b"1001,A,1\naccount,asset,balance\nb,A,1\n", 1, "header is below"),
        (b"1001,A,1,5\naccount,asset,balance\nb,A,1\n", 1, "header is below"),
        (b"\"1001,A,1\naccount,asset,balance\nb,A,1\n", 1, "header is below"),
        (b"1001 ,A,1\naccount,asset,balance\nb,A,1\n", 1, "header is below"),
        (b" kim,A,1\naccount,asset,balance\nb,A,1\n", 1, "header is below"),
        (b"account,asset,balance\n\"a\nb\",A,1\n\nc,A\n", 5, "has 2"),
        (b"account,asset,balance\na,A,1,5\n", 2, "has 4"),
        (b"account,asset,balance,\na,A,1,5\n", 2, "has 4"),
        (b"account,asset,balance,note\na,A,1,5,\n", 2, "has 5"),
        (b"account,asset,balance\n\"a,A,1\nb,A,1\n", 2, "quote"),
        (b"account,asset,balance\n\"a\"b,A,1\n", 2, "quote"),
        (b"account,asset,balance\na\"b,A,1\n", 2, "quote"),
        (b"account,asset,balance\na,A,\"1", 2, "quote"),
        (b"account,asset,balance\n a,A,1\n", 2, "spaces around"),
        (b"account,asset,balance\n,A,1\n", 2, "no `account`"),
        (b"account,asset,balance\na,A,1\nTotal,,1\n", 3, "no `asset`"),
        (b"account,asset,balance\na,A,\n", 2, "no `balance`"),
        (b"account,asset,balance\na,B C,1\n", 2, "not an asset"),
        (b"account,asset,balance\na,A,-1\n", 2, "negative"),
        (too_long.as_bytes(), 2, "129 bytes"),
        (b"[\n{\"account\":\"a\"}]", 1, "array"),
        (br#"{"account":"a","asset":"A","balance":0.1}"#, 1, "JSON string"),
        (br#"{"account":7,"asset":"A","balance":"1"}"#, 1, "JSON string"),
        (br#"{"account":"a","account":"b","asset":"A","balance":"1"}"#, 1, "duplicate"),
        (b"{\"account\":\"a\",\"asset\":\"A\",\"balance\":\"1\"}\n{\"change\":\"1\"}", 2, "both"),
        (b"{\"account\":\"a\",\"asset\":\"A\",\"balance\":\"1\"}\n\n{\"acc", 3, "JSON Lines"),
    ];
    for (file, line, cause) in cases {
        let message = read(file);
        let is_right = message.starts_with(&format!("line {line}: ")) && message.contains(cause);
        assert!(is_right, "{:?}: {message}", String::from_utf8_lossy(file));
    }
}

/// The padding slides the 1 MiB cut across every byte of a row.
#[test]
fn rows_and_lines_survive_any_cut_between_blocks() {
    let row = "\"é\r\n\"\"\",A,1\r\n";
    let rows = 2 * (1 << 20) / row.len() + 10;
    for padding in 0..row.len() {
        let first = "x".repeat(padding + 1);
        let file = format!("account,asset,change\r\n{first},A,1\r\n{}", row.repeat(rows));
        let whole = read_batch(input(&file), 1_000_000).unwrap();
        assert_eq!(whole.rows.count() as usize, rows + 1);
        let blamed = whole.explain(&Reason::Overdraft { row: rows as u32 });
        assert!(blamed.starts_with(&format!("line {}: overdraft", 2 * rows + 1)), "{blamed}");
    }
}

#[test]
fn a_file_that_arrives_in_parts_reads_alike_whatever_ends_at_a_block() {
    let csv = "account,asset,change\na,A,1\n".to_owned();
    let json = r#"{"account": "a", "asset": "A", "change": "1"}"#.to_owned() + "\n";
    for start in [csv, json] {
        let last_row = start.lines().last().unwrap();
        for length in [(1 << 20) - 1, 1 << 20, (1 << 20) + 1, 2 << 20] {
            let blank = (" ".repeat(999) + "\n").repeat(length / 1000 - 1);
            let spaces = " ".repeat(length - start.len() - blank.len() - last_row.len() - 1);
            let file = format!("{start}{blank}{spaces}\n{last_row}");
            assert_eq!((file.len(), read(&file).as_str()), (length, "a|A|1 a|A|1"));
            assert!(read(file + "\nx").starts_with("line "));
        }
    }
}

#[test]
fn endless_input_is_refused_early() {
    use std::io::{Read, repeat};
    let header = || Cursor::new("account,asset,change\na,A,1\n");
    assert!(
        read_input(Input::from_stream(header().chain(repeat(b'x'))))
            .starts_with("line 3: this row has no end")
    );
    let message = read_batch(input("account,asset,change\na,A,1\nb,A,1\nc,A,1"), 2).err().unwrap();
    assert!(message.to_string().starts_with("line 4: too many rows"));
}

#[test]
fn a_pipe_that_is_cut_anywhere_gives_only_whole_rows() {
    let csv = "account,asset,balance\r\n07,BTC,125\r\n\"kim\",USDT,1E-8\r\n";
    let by_account = "asset,balance,account\nBTC,125,07\nUSDT,1E-8,kim\n";
    let json = "{\"account\":\"07\",\"asset\":\"BTC\",\"balance\":\"125\"}\n";
    let whole = ["", "07|BTC|125", "07|BTC|125 kim|USDT|0.00000001"];
    for file in [csv, by_account, json] {
        for length in 0..file.len() {
            let got = read_input(input(&file[..length]).with_ending(Ending::Piped));
            assert!(got.starts_with("line ") || whole.contains(&&*got), "{length}: {got}");
        }
        assert!(whole[1..].contains(&&*read_input(input(file).with_ending(Ending::Piped))));
    }
    assert_eq!(read_input(input(json.trim_end()).with_ending(Ending::Piped)), whole[1]);

    let unseen = read_input(input(csv.trim_end()).with_ending(Ending::Unknown));
    assert!(unseen.starts_with("line 3: the file ends with no line break"), "{unseen}");

    // A buffered writer dies at a round length, such as that of a block.
    let long = format!("account,asset,balance\n{}", "1,BTC,1234567890\n".repeat(130_000));
    for length in [(1 << 20) - 8, 1 << 20, (2 << 20) - 8, 2 << 20] {
        let line = long[..length].lines().count();
        let got = read_input(input(&long[..length]).with_ending(Ending::Piped));
        assert!(got.starts_with(&format!("line {line}: the pipe ended")), "{length}: {got:.99}");
    }
}

#[test]
fn zeros_that_a_power_cut_left_are_no_part_of_a_value() {
    let lost = "\0".repeat(512);
    for file in [
        "asset,balance,account\nBTC,125,10\0\0".to_owned(),
        "account,asset,balance,note\n07,BTC,125,a\0\0".to_owned(),
        format!("account,asset,balance,note\n07,BTC,125,a{lost}z\nkim,BTC,1,b\n"),
    ] {
        assert!(read(&file).starts_with("line 2: there are zero bytes"), "{file:?}");
    }
}
