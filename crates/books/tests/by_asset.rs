//! Flows and limits read alike however they were saved, or their fault is named.

use std::io::Cursor;

use rootbook_books::{Input, read_flows, read_json_flows, read_limits};

fn input(text: &str) -> Input {
    Input::from_stream(Cursor::new(text.to_owned()))
}

#[test]
fn flows_read_alike_from_any_spreadsheet_and_from_a_message() {
    let clean = "BTC=1200.5,ETH=-2".parse().unwrap();
    for saved in [
        "asset,flow\nBTC,1200.5\nETH,-2\n",
        "\u{feff}Flows of today;\r\n;\r\nFlow;Asset;\r\n1.200,50;btc;\r\n;;\r\n(2);\"ETH\"",
        "asset, flow\rBTC, \"1,200.00\"\rETH, -2\rBTC, 0.5\rX, 0\r",
    ] {
        assert_eq!(read_flows(input(saved)).unwrap(), clean, "{saved}");
    }
    for message in [
        r#"{"BTC": "1200", "eth": "-2", "BTC": "0.5"}"#,
        r#"[{"asset": "BTC", "flow": "1200.5"}, {"flow": "-2", "asset": "ETH"}]"#,
    ] {
        assert_eq!(read_json_flows(message).unwrap(), clean);
    }
    assert!(read_flows(input("asset,flow\n")).unwrap().is_empty());
}

#[test]
fn a_fault_in_flows_is_named_with_its_line_and_with_no_flag() {
    for (text, message) in [
        ("", "line 1: the header must"),
        ("BTC,1\nasset,flow\n", "line 1: the header must"),
        ("asset,flows\nBTC,1\n", "line 1: the header must"),
        ("asset,flow,flow\nBTC,1,2\n", "line 1: the header must"),
        ("asset,flow\n\nBTC,1,000\n", "line 3: this row has a cell"),
        ("asset;flow\nBTC;1,000\n", "line 2: \"1,000\" is ambiguous"),
        ("asset,flow\nBTC,1.23457E+11\n", "line 2: the amount looks like"),
        ("asset,flow\nBTC,\n", "line 2: "),
        ("asset,flow\n*,1\n", "line 2: "),
    ] {
        let said = read_flows(input(text)).unwrap_err().to_string();
        assert!(said.starts_with(message) && !said.contains("--"), "{text}: {said}");
    }
    for message in [r#"{"BTC": 1.5}"#, r#""BTC=1""#, r#"[{"asset": "BTC"}]"#] {
        assert!(read_json_flows(message).unwrap_err().to_string().contains("as a string"));
    }
}

#[test]
fn limits_read_alike_or_their_fault_is_named() {
    let header = "asset,most_in,most_out,most_owed,balanced\n";
    let clean = read_limits(input(&format!("{header}BTC,1000.5,0,,yes\n*,,,,\n"))).unwrap();
    let btc = clean.of(&"BTC".parse().unwrap()).unwrap();
    let shown = [btc.most_in, btc.most_out, btc.most_owed].map(|it| it.map(|it| it.to_string()));
    assert_eq!((shown, btc.balanced), ([Some("1000.5".into()), Some("0".into()), None], true));
    assert_eq!(clean.others, Some(Default::default()));
    let saved = "Asset;Balanced;Most out;Most in\r\n*;No\r\nbtc;TRUE;0;1.000,5";
    assert_eq!(read_limits(input(saved)).unwrap(), clean);
    assert!(read_limits(input(header)).unwrap().is_empty());
    for (rows, message) in [
        ("BTC,1\nbtc,2", "line 3: an earlier line"),
        ("*\n*", "line 3: an earlier line"),
        ("BTC,,-1", "line 2: a limit has no sign"),
        ("BTC,1,000,5,7", "line 2: `balanced` must"),
        ("BTC,none", "line 2: the amount is not"),
        ("ETH,1\nBTC,500,5", "line 3: this row lacks its last cells"),
    ] {
        let said = read_limits(input(&format!("{header}{rows}"))).unwrap_err().to_string();
        assert!(said.starts_with(message), "{rows}: {said}");
    }
    for cut in ["asset,most_in,most_out", &format!("{header}BTC,500,500,45000,")] {
        assert!(read_limits(input(cut)).unwrap_err().to_string().contains("cut short"), "{cut}");
    }
    let sorted = read_limits(input(&format!("ADA,,,,yes\n{header}BTC,1\n"))).unwrap_err();
    assert!(sorted.to_string().starts_with("line 1: the header must"), "{sorted}");
}
