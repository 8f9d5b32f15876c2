//! One entry on which a dump and the ledger disagree.

use rootbook_protocol::{Account, Amount, Asset, Path};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Difference {
    WrongBalance {
        line: u64,
        account: Account,
        asset: Asset,
        dump: Amount,
        ledger: Amount,
    },
    MissingFromLedger {
        line: u64,
        account: Account,
        asset: Asset,
        dump: Amount,
    },
    /// `account` is known only if the dump, or the list of other accounts, names it somewhere.
    MissingFromDump {
        account: Option<Account>,
        path: Path,
        asset: Asset,
        ledger: Amount,
    },
}
