//! The bulk hashes against the protocol's one-at-a-time definitions.

use rootbook_hash::{Lanes, UnknownAsset};
use rootbook_protocol::{Account, Amount, Asset, AssetList, OpenRecord, Secret};

#[test]
fn bulk_hashes_match_the_definitions_for_every_length_of_name() {
    let secret = Secret(std::array::from_fn(|i| i as u8));
    let names = |account| (1..=20).map(move |asset| ("7".repeat(account), "X".repeat(asset)));
    let rows: Vec<(String, Asset)> = (1..=128)
        .flat_map(names)
        .map(|(account, asset)| (account, asset.parse().unwrap()))
        .collect();
    let mut assets = AssetList::default();
    let records: Vec<_> = (0u128..)
        .zip(&rows)
        .map(|(i, (account, asset))| OpenRecord {
            tag: secret.tag(&account.parse::<Account>().unwrap(), asset),
            asset: assets.insert(*asset).unwrap(),
            amount: Amount((i % 7) << (i % 120)),
        })
        .collect();
    let tags: Vec<_> = records.iter().map(|record| record.tag).collect();
    let blind: Vec<_> = records.iter().map(|record| record.blind(&assets).unwrap()).collect();
    let (paths, values): (Vec<_>, Vec<_>) = blind.iter().map(|b| (b.path, b.value_hash)).unzip();
    let leaves: Vec<_> = blind.iter().map(|leaf| leaf.hash().0).collect();

    for lanes in Lanes::available() {
        assert_eq!(lanes.tags(&secret, &rows), tags);
        assert_eq!(lanes.paths(&tags), paths);
        // A stride mixes messages of one, two and three blocks in each set of lanes.
        for count in [0, 1, 2, 9, 17, 33, 100] {
            let places = || (0..count).map(|i| i * 331 % rows.len());
            let names = Vec::from_iter(places().map(|i| (&*rows[i].0, rows[i].1)));
            let located = Vec::from_iter(places().map(|i| (tags[i], paths[i])));
            assert_eq!(lanes.locate(&secret, &names), located);
        }
        assert_eq!(lanes.blind(&records, &assets).unwrap(), blind);
        assert_eq!(lanes.leaves(&paths, &values), leaves);
        assert_eq!(lanes.blind(&records, &assets.prefix(5).unwrap()), Err(UnknownAsset(5)));
    }
}
