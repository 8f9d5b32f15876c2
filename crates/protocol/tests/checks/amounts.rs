use rootbook_protocol::*;

const LARGEST: &str = "340282366920938463463.374607431768211455";

#[test]
fn amounts_are_exact_both_ways() {
    for text in ["0", "0.5", "1250.75", "10", "0.000000000000000001", LARGEST] {
        assert_eq!(text.parse::<Amount>().unwrap().to_string(), text);
    }
    assert_eq!("007.50".parse(), Ok(Amount(7_500_000_000_000_000_000)));
}

#[test]
fn what_cannot_be_held_exactly_is_refused() {
    let parse = str::parse::<Amount>;
    assert_eq!(parse("340282366920938463463.374607431768211456"), Err(AmountError::TooLarge));
    assert_eq!(parse("0.0000000000000000001"), Err(AmountError::TooPrecise));
    for text in ["", ".", "1.", ".5", "-1", "+1", "1e3", "1,5", " 1", "1.2.3", "٣"] {
        assert_eq!(parse(text), Err(AmountError::Syntax), "{text:?}");
    }
}

#[test]
fn totals_carry_past_128_bits_and_back() {
    let largest = OpenRecord { amount: Amount::MAX, asset: 7, ..OpenRecord::default() };
    let mut totals = Totals::default();
    (0..3).for_each(|_| totals.add(&largest));
    let listed: Vec<_> = totals.iter().map(|(asset, total)| (asset, total.to_string())).collect();
    assert_eq!(listed, [(7, "1020847100762815390390.123822295304634365".to_owned())]);
    assert_eq!(Totals::decode(&totals.encode()).unwrap(), totals);
    (0..3).for_each(|_| totals.remove(&largest));
    assert_eq!(totals.digest(), Totals::default().digest());
}

#[test]
fn the_asset_list_holds_its_limit_and_no_more() {
    let mut list = AssetList::default();
    let mut insert = |number: usize| list.insert(number.to_string().parse().unwrap());
    assert!((0..AssetList::MAX_ASSETS).all(|number| insert(number) == Ok(number as u16)));
    assert_eq!((insert(5), insert(AssetList::MAX_ASSETS)), (Ok(5), Err(AssetListError)));
    assert_eq!(AssetList::decode(&list.encode()).unwrap(), list);
    assert!(AssetList::decode(b"RBA\x01\0\0\0\x02\x01A\x01A").is_err(), "a repeated name");
    assert!(AssetList::decode(b"RBA\x01\0\0\0\x01\x01a").is_err(), "lower case");
}
