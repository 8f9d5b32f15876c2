//! A file with two readings is refused with its line and cause, and one that is merely like it is read.

use std::io::Cursor;

use rootbook_books::{Accounts, Input, read_batch};
use rootbook_protocol::Amount;

fn input(file: &str) -> Input {
    Input::from_stream(Cursor::new(file.to_owned()))
}

/// The rows as `account=amount` with spaces between, or the message.
fn read(file: &str) -> String {
    let rows = match read_batch(input(file), 1_000_000) {
        Ok(file) => file.rows,
        Err(error) => return error.to_string(),
    };
    let rows = rows.read().unwrap().into_iter();
    Vec::from_iter(rows.map(|row| format!("{}={}", row.account, Amount(row.amount)))).join(" ")
}

/// The accounts with spaces between, or the message.
fn listed(file: &str) -> String {
    match Accounts::read(input(file)).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(blocks) => {
            Vec::from_iter(blocks.concat().iter().map(|it| it.account.as_str())).join(" ")
        }
        Err(error) => error.to_string(),
    }
}

#[track_caller]
fn assert_refused(got: String, line: u64, cause: &str) {
    assert!(got.starts_with(&format!("line {line}: ")) && got.contains(cause), "{got:.200}");
}

#[test]
fn a_file_that_lost_its_line_breaks_is_no_empty_batch() {
    for file in [
        "account,asset,change,note\nkim,BTC,-0.25,trade\n",
        "account,asset,change,\nkim,BTC,1,\n",
        "\"account\",\"asset\",\"change\",\"note\"\n\"kim\",\"BTC\",\"1\",\"\"\n",
    ] {
        assert_refused(read(&file.replace('\n', "")), 1, "line breaks");
        assert_refused(read(&(file.replace('\n', "") + "\n")), 1, "line breaks");
    }
    assert_refused(read("change,account,asset,note5,kim,BTC,trade"), 1, "line breaks");
    assert_refused(read("change,account,asset,note 5,kim,BTC,trade\n"), 1, "line breaks");
    assert_refused(read("change,account,asset,note5,kim,BTC,trade\n"), 1, "line breaks");
    assert_refused(read("change,account,asset,note 5,kim,BTC,\n"), 1, "line breaks");
    assert_refused(read("change,account,asset,note 5,kim,BTC\n"), 1, "line breaks");
    assert_eq!(read("change,account,asset,note,address,city\n"), "");
    assert_eq!(read("change,account,asset,memo,tx_sha256,created_at\n"), "");
    assert_eq!(read("change,account,asset,address1,address2,city\n"), "");
    assert_eq!(read("account,asset,change,note"), "");
    assert_eq!(read("account,asset,change,note,address1,address2,date\n"), "");
    assert_eq!(read("account,asset,change,2025,2026,2027\nkim,BTC,1,2,3,4"), "kim=1");
}

#[test]
fn only_commas_between_cells_settle_the_decimal_mark() {
    for separator in ["\t", "|", ";"] {
        let read =
            |rows: &str| read(&format!("account asset change\n{rows}").replace(' ', separator));
        assert_refused(read("kim BTC 1.250\nlee BTC -500\n"), 2, "ambiguous");
        assert_eq!(read("kim BTC 1.250\nlee BTC 0.5\n"), "kim=1.25 lee=0.5");
        assert!(read(&("kim BTC 5\n".repeat(110_000) + "lee BTC 0,5\n")).ends_with(" lee=0.5"));
    }
}

#[test]
fn an_amount_does_not_push_its_account_under_a_headers_spare_comma() {
    let read = |rows: &str| read(&format!("asset,change,account,\n{rows}"));
    assert_refused(read("BTC,5,kim\nBTC,1,000,lee\n"), 3, "quote any value");
    assert_refused(read("BTC,1,5,lee\n"), 2, "quote any value");
    assert_eq!(read("BTC,5,kim,rent\nBTC,1,000,\nBTC,2,1001\n"), "kim=5 000=1 1001=2");
}

#[test]
fn an_amount_does_not_spill_into_a_column_that_other_rows_leave_out() {
    let read = |rows: &str| read(&format!("account,asset,change,note\n{rows}"));
    let far = "max,USDT,75,rent\n".repeat(70_000);
    for amount in ["1,000", "-1,250.50", "1,5", "1,5E-8", "2,5e+3", "1,5-", "1,000-"] {
        assert_refused(read(&format!("kim,USDT,250\nlee,USDT,{amount}\n")), 3, "one amount");
        assert_refused(read(&format!("lee,USDT,{amount}\n{far}kim,USDT,250\n")), 2, "one amount");
    }
    assert_eq!(read("kim,USDT,250,\nlee,USDT,1,100\n"), "kim=250 lee=1");
    assert_eq!(
        read("kim,USDT,250\nlee,USDT,1,2027-01-05\nmax,USDT,2,\"100\"\n"),
        "kim=250 lee=1 max=2"
    );
}

#[test]
fn quotes_in_two_memos_do_not_swallow_the_rows_between() {
    for file in [
        "account|asset|balance|memo\n1|BTC|1|\"urgent\n2|BTC|2|\n3|BTC|3|a 27\"\n",
        "account\tasset\tbalance\tmemo\n1\tBTC\t1\t\"\n2\tBTC\t2\t\"\n",
        "memo|account|asset|balance\n\"urgent|1|BTC|1\na 27\"|2|BTC|2\n",
        "account,asset,balance,memo,ref\n1,BTC,1,\"urgent\n2,BTC,2\n3,BTC,3,a 27\"\n",
        "account|asset|balance|memo|ref\n1|BTC|1|\"urgent\n2|BTC|2|a 27\"|x\n",
        "account|asset|balance\n\"kim|BTC|1\nlee\"|BTC|2\n",
    ] {
        assert_refused(read(file), 2, "look like rows");
    }
    let letter = "account,asset,balance,memo\n1,BTC,1,\"To:\n12 High St, Leeds, 4021, UK\"\n";
    assert_eq!(read(letter), "1=1");
}

#[test]
fn a_memo_of_two_lines_may_have_a_large_number_or_an_address() {
    for memo in ["USD 1,250,000", "total $1,250,000.00", "1 High St,Leeds,4021", "1,2,3\nthanks"] {
        for rest in ["", ",2027-01-01"] {
            let file =
                format!("account,asset,balance,memo,date\nkim,BTC,1,\"Acme\n{memo}\"{rest}\n");
            assert_eq!(read(&file), "kim=1", "{file}");
        }
    }
    assert_eq!(read("asset,balance,account,memo\nBTC,1,kim,\"Kim\nBerlin, 10115\"\n"), "kim=1");
}

#[test]
fn any_text_may_be_in_a_cell_of_an_export_that_quotes_its_assets() {
    let read = |row: &str| read(&format!("account,asset,balance,memo\n{row}\n"));
    assert_eq!(read("\"kim\",\"BTC\",1,\"Kim\nFlat 2,Block,14,High St\""), "kim=1");
    let account = "a,B,1,\nb,B,2,\nc";
    assert_eq!(read(&format!("\"{account}\",\"BTC\",\"5\",\"\"")), format!("{account}=5"));
}

#[test]
fn a_databases_escapes_are_no_part_of_an_account() {
    for separator in ['\t', '|', ',', ';'] {
        let read = |account| {
            read(
                &format!("account asset change\n{account} A 1\n")
                    .replace(' ', &separator.to_string()),
            )
        };
        for account in [r"CORP\\kim", r"a\"] {
            assert_refused(read(account), 2, "backslash");
        }
        for account in [r"a\tb", r"a\nb"] {
            match separator {
                ',' | ';' => assert_eq!(read(account), format!("{account}=1")),
                _ => assert_refused(read(account), 2, "backslash"),
            }
        }
        assert_eq!(read(r"CORP\kim"), r"CORP\kim=1");
        assert_eq!(read(r#""CORP\\kim""#), r"CORP\\kim=1");
    }
}

#[test]
fn an_account_that_a_spreadsheet_rounded_is_refused_unless_it_is_quoted_by_choice() {
    let with_commas = |row: &str| read(&format!("account,asset,change\n{row}\n"));
    let with_semicolons = |account: &str| read(&format!("account;asset;change\n{account};A;1\n"));
    for account in ["1.745E+018", "1,74501E+18", "1E+18", "-1.00123e+12", "1.745E18"] {
        assert_refused(with_semicolons(account), 2, "rounded");
        assert_eq!(with_semicolons(&format!("\"{account}\"")), format!("{account}=1"));
    }
    assert_refused(listed("account\n1.745E+018\n"), 2, "rounded");
    assert_refused(with_commas("\"1,745E+18\",A,1"), 2, "rounded");
    assert_eq!(with_commas("\"1,745E+18\",\"A\",1"), "1,745E+18=1");
    for account in ["1e18", "1E5", "12e+45", "1.745", "1.5E+", "1.2E+18x", "1.e@example.com"] {
        assert_eq!(with_semicolons(account), format!("{account}=1"));
    }
}

#[test]
fn what_a_spreadsheet_shows_in_place_of_an_account_is_refused_unless_it_is_quoted() {
    let read = |account: &str| read(&format!("account,asset,change\n{account},A,1\n"));
    for account in ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#WERT!", "#ЗНАЧ!", "###", "########"]
    {
        assert_refused(read(account), 2, "spreadsheet");
        assert_eq!(read(&format!("\"{account}\"")), format!("{account}=1"));
    }
    for account in ["#", "#1001", "#FEES", "#kim!", "#7!", "N/A", "kim#N/A"] {
        assert_eq!(read(account), format!("{account}=1"));
    }
}

#[test]
fn an_account_is_trimmed_only_where_every_separator_has_a_space() {
    assert_refused(read("\"Name, first\",account,asset,balance\nKim, kim,A,5\n"), 2, "spaces");
    assert_refused(read("asset,account, balance\nA, kim,5\n"), 2, "spaces");
    assert_eq!(read("\"Name,first\", account, asset, balance,\nKim, kim, A, 5,\n"), "kim=5");
}

#[test]
fn a_row_that_was_sorted_above_the_header_is_no_title() {
    let read = |above: &str| read(&format!("{above}\naccount,note,asset,balance\nkim,,BTC,1\n"));
    for row in
        ["1,\"paid in\nby hand\",BTC,5", "1,,BTC,#VALUE!", "1,,btc,5 BTC", "1,,,5", "1,,B C,5"]
    {
        assert_refused(read(row), 1, "header is below");
    }
    for title in [
        "Books,,,2027\n,,,",
        "User,Memo,Coin,Amount",
        "As of,,2027-01-05,UTC",
        "Books, Tuesday, 5 January, 2027",
    ] {
        assert_eq!(read(title), "kim=1", "{title}");
    }
}

#[test]
fn a_cell_of_the_header_may_be_wrapped() {
    let header = "Books\r\naccount,asset,balance,\"Last\nupdated\"\r\n";
    assert_eq!(read(&format!("{header}kim,EUR,5,x\r\n")), "kim=5");
    assert_refused(read(&format!("{header}kim,EUR,,x\r\n")), 4, "no `balance`");
    assert_refused(read("account|asset|balance|\"memo\n1|BTC|1|27\"\n"), 1, "look like rows");
}

#[test]
fn a_list_of_accounts_has_the_header_that_a_dump_would() {
    let dump = "asset,account,balance\nBTC,kim,1\nETH,lee,2\n";
    for title in
        ["Account,All,\nAs of,2027-01-05,\n,,", "Balances,,\nAccount,All,", "Account,Balance"]
    {
        assert_eq!(listed(&format!("{title}\n{dump}")), "kim lee", "{title}");
    }
    assert_refused(listed("Account,All\n,\nname,account\nKim,kim\n"), 3, "header is here again");
    assert_eq!(listed("account,type\nkim,account\n"), "kim");
}

#[test]
fn an_account_that_we_marked_as_text_is_not_read_back_as_another() {
    for header in [
        "account,asset,difference,dump,ledger,line,path",
        "account,proof_key",
        "account,link",
        "account,file,changes",
        "account,line,batch,id,time,asset,change,balance",
    ] {
        let rest = vec!["A"; header.matches(',').count()].join(",");
        assert_refused(
            listed(&format!("{header}\n\"kim\",{rest}\n\"'007\",{rest}\n")),
            3,
            "apostrophe",
        );
    }
    assert_eq!(listed("account,name\n't Hart,Kim\n"), "'t Hart");
}

#[test]
fn no_message_repeats_an_account_that_is_in_the_wrong_column() {
    let number = "4".repeat(30);
    for (row, account) in [
        ("BTC,kim@example.com,1", "kim"),
        ("1,BTC,kim@example.com", "kim"),
        (&format!("1,BTC,{number}"), &number),
    ] {
        let message = read(&format!("account,asset,change\n{row}\n"));
        assert!(message.starts_with("line 2: ") && !message.contains(account), "{message}");
    }
}

#[test]
fn a_full_stop_does_not_make_a_new_asset() {
    assert_refused(read("account,asset,change\nkim,BTC.,1\n"), 2, "full stop");
    assert_refused(read("account,asset,change\nkim,BTC. ,1\n"), 2, "full stop");
    assert_eq!(read("account,asset,change\nkim,\"BTC.\",1\nlee,BTC.B,2\n"), "kim=1 lee=2");
}

#[test]
fn a_file_that_was_cut_before_its_last_column_is_refused() {
    let start = "account,asset,change,note\n";
    assert_refused(read(&format!("{start}kim,BTC,5,rent\nlee,BTC,12")), 3, "cut short");
    assert_eq!(read(&format!("{start}kim,BTC,5\nlee,BTC,12")), "kim=5 lee=12");
}

/// These three are the limits in `docs/exchange.md`: each file is also what somebody may mean.
#[test]
fn a_closed_file_that_was_cut_in_its_last_amount_is_read() {
    let whole = "account,asset,change\nkim,BTC,1250\n";
    assert_eq!(read(&whole[..whole.len() - 3]), "kim=12");
}

#[test]
fn a_file_that_was_cut_between_rows_is_read() {
    let whole = "account,asset,change\nkim,BTC,5\nlee,BTC,-5\n";
    assert_eq!(read(&whole[..whole.find("lee").unwrap()]), "kim=5");
}

#[test]
fn one_name_in_two_normal_forms_is_two_accounts() {
    assert_eq!(listed("account\nJos\u{e9}\nJose\u{301}\n"), "Jos\u{e9} Jose\u{301}");
}

#[test]
fn a_quoted_amount_with_one_comma_and_three_digits_needs_its_mark_stated() {
    assert_refused(read("account,asset,balance\nkim,EUR,\"1,250\"\n"), 2, "--decimal-mark");
    assert_eq!(read("account,asset,balance\nkim,EUR,\"1,250.00\"\n"), "kim=1250");
}

#[test]
fn an_amount_that_a_spreadsheet_rounded_is_refused() {
    let read = |amount: &str| read(&format!("account;asset;change\nkim;A;{amount}\n"));
    for amount in ["1.23457E+11", "-1,23457E+11", "1E+11", "(1.23E+08)", "\"1.745e+018\""] {
        assert_refused(read(amount), 2, "rounded");
    }
    for amount in ["123.5E+9", "123.46E+09", "1.23E+8", "1.23457E11", "12E7"] {
        assert_refused(read(amount), 2, "rounded");
    }
    assert_eq!(read("5e9"), "kim=5000000000");
    assert_eq!(read("1E-8"), "kim=0.00000001");
    assert_eq!(read("1.23456789012E+11"), "kim=123456789012");
    assert_eq!(read("1.2E+3"), "kim=1200", "as a decimal type prints an exact amount");
    assert_eq!(read("0E+10"), "kim=0");
}
