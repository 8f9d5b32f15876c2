//! Spare columns were once dropped in silence, so a row that change capture had deleted stayed owed.

use std::io::Cursor;

use rootbook_books::{Accounts, Columns, Input, StreamReader, read_batch, restate};
use rootbook_protocol::Amount;
use rootbook_submit::{Kind, Sign};

fn input(file: &str, columns: &str) -> Input {
    let columns = if columns.is_empty() { Columns::default() } else { columns.parse().unwrap() };
    Input::from_stream(Cursor::new(file.to_owned())).with_columns(columns)
}

/// The kind and the rows, or the message.
fn read(file: &str, columns: &str) -> String {
    let rows = match read_batch(input(file, columns), 100) {
        Ok(file) => file.rows,
        Err(error) => return error.to_string(),
    };
    let lines = rows.read().unwrap().into_iter().map(|row| {
        let minus = if row.sign == Sign::Minus { "-" } else { "" };
        format!(" {}/{}={minus}{}", row.account, row.asset, Amount(row.amount))
    });
    format!("{:?}{}", rows.kind(), String::from_iter(lines))
}

/// One row with a spare column, as CSV and as JSON Lines.
fn both(name: &str, value: &str, change: &str) -> [String; 2] {
    [
        format!("{name},account,asset,change\n{value},kim,BTC,{change}\n"),
        format!(r#"{{"account":"kim","asset":"BTC","change":"{change}","{name}":"{value}"}}"#),
    ]
}

#[test]
fn a_column_that_may_change_a_rows_meaning_is_refused_by_name_until_the_columns_are_stated() {
    let names = "__deleted Op __op _fivetran_deleted _ab_cdc_deleted_at is_deleted isDeleted \
        METADATA$ROW_DELETED _CHANGE_TYPE __$operation side Direction dr_cr is_debit entry_side sign \
        account_id AccountNumber sub_account user_id customer to_account currency amount qty";
    for name in names.split(' ') {
        for file in both(name, "x", "5") {
            let said = read(&file, "");
            assert!(said.contains(&format!(": the column `{name}` may")), "{said}");
            assert!(said.contains("--columns"), "{said}");
            assert_eq!(
                read(&file, "account=account,asset=asset,change=change"),
                "Changes kim/BTC=5"
            );
        }
    }
}

/// Only whole names were once compared, so each of these saved a credit.
#[test]
fn each_word_of_a_name_is_judged_and_each_value_of_a_type_or_state() {
    let columns = "order_side=sell;Side (B/S)=S;transfer_direction=out;dr_cr_flag=DR;amount_sign=-;\
        taker_side=1;side_1=B;Dr/Cr Indicator=D;debit_credit_flag=D;ORDERSIDE=2;takerSide=ask;isBuy=false;\
        is_withdrawal=true;payment_instruction_level_debit_credit_indicator=DBIT;\
        transfer_type=withdrawal;posting_type=debit;type=sell;ordertype=MARKET_SELL;Type Code=D;\
        event_type=CryptoWithdrawal;category=transfer out;order_status=cancelled;withdrawal_status=failed;\
        payment_state=Declined;cancelled_at=2027-01-05;reversed_at=2027-01-05;cancelTime=1799;\
        type=D.;type=(D);type=WithDrawal;status=Can Celled;side_name=sell;cancelled_by_user=true;\
        direction_id=2;amount_scale=8;sub_account_name=margin";
    for (name, value) in columns.split(';').map(|it| it.split_once('=').unwrap()) {
        for file in both(name, value, "5") {
            let said = read(&file, "");
            assert!(said.contains(&format!("the column `{}", &name[..4])), "{file}: {said}");
        }
    }
    let harmless = "transfer_type=deposit;order_status=filled;cancelled_at=;reversed_at=NULL;\
        sign_up_date=2027;seller_id=7;deposit_address=bc1;failed_logins=3;state=DE;\
        event_description=cashed out;account_type=spot;fee_currency=BTC";
    for (name, value) in harmless.split(';').map(|it| it.split_once('=').unwrap()) {
        for file in both(name, value, "5") {
            assert_eq!(read(&file, ""), "Changes kim/BTC=5", "{file}");
        }
    }
    for file in both("order_type", "sell", "-5") {
        assert_eq!(read(&file, ""), "Changes kim/BTC=-5");
    }
}

#[test]
fn harmless_columns_pass() {
    let names = "id note memo name email updated_at timestamp shop inside operation_id credit_limit \
        account_name trade_id tx_hash __source_ts_ms type status 備考";
    for file in names.split(' ').flat_map(|name| both(name, "trade", "5")) {
        assert_eq!(read(&file, ""), "Changes kim/BTC=5", "{file}");
    }
}

#[test]
fn a_vague_column_is_refused_at_the_row_whose_value_the_amount_does_not_show() {
    for (name, value) in [("type", "Debit"), ("kind", "withdrawal"), ("METADATA$ACTION", "DELETE")]
    {
        for file in both(name, value, "5") {
            assert!(read(&file, "").contains(&format!("the column `{name}`")), "{file}");
        }
    }
    for file in both("type", "withdrawal", "-5") {
        assert_eq!(read(&file, ""), "Changes kim/BTC=-5");
    }
}

#[test]
fn a_deletion_mark_passes_on_a_live_row_and_on_a_zero() {
    let file =
        "Op,account,asset,balance,__deleted\nI,a,BTC,1,false\nU,b,BTC,2,\nD,c,BTC,0.0,true\n";
    assert_eq!(read(file, ""), "Balances a/BTC=1 b/BTC=2 c/BTC=0");
    assert!(read(&file.replace("0.0", "0.1"), "").starts_with("line 4: the column `Op`"));
    assert!(read(&file.replace("balance", "change"), "").starts_with("line 3: the column `Op`"));
}

#[test]
fn a_row_that_is_marked_with_a_sign_or_as_no_longer_current_is_refused() {
    let file = |name, value| format!("account,asset,balance,{name}\nkim,BTC,5,{value}\n");
    for (name, dead, live) in [
        ("deleted", "*", ""),
        ("deleted", "+", "\\N"),
        ("rowkind", "-U", "+U"),
        ("_fivetran_active", "false", "true"),
        ("is_current", "N", "Y"),
        ("dml_type", "DELETE", "INSERT"),
        ("__source_op", "d", "c"),
    ] {
        let said = read(&file(name, dead), "");
        assert!(said.starts_with(&format!("line 2: the column `{name}`")), "{said}");
        assert_eq!(read(&file(name, live), ""), "Balances kim/BTC=5");
    }
}

#[test]
fn a_key_that_only_a_later_row_has_is_refused_in_a_file_and_in_a_stream() {
    let rows = r#"{"account":"a","asset":"BTC","balance":"1"}
{"account":"b","asset":"BTC","balance":"2","__deleted":true}
"#;
    assert!(read(rows, "").starts_with("line 2: the column `__deleted`"));
    let mut stream = StreamReader::new(10, Columns::default());
    stream.push(format!("{{\"open\":1}}\n{rows}").as_bytes());
    assert!(stream.next(|_, _| {}).unwrap().is_some());
    let said = stream.next(|_, _| {}).err().unwrap().to_string();
    assert!(said.starts_with("line 3: the column `__deleted`"), "{said}");
}

#[test]
fn stated_columns_are_read_in_place_of_those_with_our_names() {
    let files = [
        "Report\n\naccount;User ID;Coin;balance;Δ\n7;kim;btc;100;-1,5\n",
        r#"{"account":"7","User ID":"kim","Coin":"btc","balance":"100","Δ":"-1.5"}"#,
    ];
    for file in files {
        assert_eq!(read(file, "account=user id,asset=Coin,change=Δ"), "Changes kim/BTC=-1.5");
        assert_eq!(read(file, "asset=coin"), "Balances 7/BTC=100");
        for wrong in ["account=user,asset=coin", "asset=coin,change=delta"] {
            assert!(read(file, wrong).contains("--columns"), "{}", read(file, wrong));
        }
    }
    let usual = r#"{"account":"7","asset":"BTC","balance":"1"}"#;
    assert_eq!(read(usual, "change=balance"), "Changes 7/BTC=1");
}

#[test]
fn columns_that_contradict_each_other_are_refused() {
    for text in [
        "",
        "account",
        "account=",
        "side=a",
        "account=a,account=b",
        "account=a,asset=A",
        "change=a,balance=b",
    ] {
        assert!(text.parse::<Columns>().is_err(), "{text}");
    }
}

#[test]
fn a_list_of_accounts_is_refused_only_for_a_second_account() {
    let first = |file, columns| {
        let holders = Accounts::read(input(file, columns))?.next().unwrap()?;
        Ok::<_, rootbook_books::Error>(holders[0].account.as_str().to_owned())
    };
    assert_eq!(first("account,side,amount\n7,buy,1\n", "").unwrap(), "7");
    assert!(first("account,user_id\n7,kim\n", "").unwrap_err().to_string().contains("`user_id`"));
    assert_eq!(first("account,user_id\n7,kim\n", "account=user_id").unwrap(), "kim");
    assert!(first("user_id\nkim\n", "account=user_id,asset=coin").is_err());
}

#[test]
fn a_restated_file_has_the_same_rows_on_the_same_lines() {
    let columns = "account=who,change=by";
    let restated =
        |file| String::from_utf8(restate(input(file, columns), Kind::Changes).unwrap()).unwrap();
    let file = "who;asset;by\n\"a\"\"\nb\";btc;-1,25\n\nc;ETH;1.234,0\nd;ETH;1,234\n";
    assert_eq!(read(&restated(file), ""), read(file, columns));
    assert!(restated(file).lines().nth(4).unwrap().contains("ETH"));
    assert_eq!(read(&restated("who;asset;by\n"), ""), "Changes");
}
