//! Flows read alike however they were saved, or their fault is named.

use std::io::Cursor;

use rootbook_books::{Input, read_flows, read_json_flows};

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
