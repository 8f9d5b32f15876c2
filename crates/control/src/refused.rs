//! Why a change was not made, for callers that act on it. Find one with `anyhow::Error::downcast_ref`.

use std::path::PathBuf;

use rootbook_rpc::Weakening;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The folder has caught up, so the same call may now succeed.
    #[error("nothing is changed, since another change has come first: run this again")]
    Overtaken,
    /// The record may have reached the anchor all the same.
    #[error(
        "the change is not confirmed, so run this again. No ledger node has put it in the anchor ({causes}), and nor can this machine"
    )]
    Unanchored { causes: String },
    /// Half of the ledger nodes or more, which run.
    #[error(
        "the change is recorded, but {by} did not take it: see `rootbook status`, and run this again"
    )]
    NotTaken { by: String },
    /// The next keys are listed, and none is in use yet.
    #[error("the change is begun. {} may fetch no roster, and would then reach no server: send each exchange/roster.toml, and run this again", auditors.join(", "))]
    RosterByHand { auditors: Vec<String> },
    /// A folder anchor stands in for no silent node, since it may be a copy.
    #[error("nothing is changed, since this folder may be out of date, and there is no word from {}", silent.join(", "))]
    OutOfTouch { silent: Vec<String> },
    #[error(
        "no header hands over to the newest key yet: run `signing-key use`, and submit a batch"
    )]
    NoHandover,
    #[error(
        "the old key signed the newest batch, so no proof would verify without it: submit a batch, which may be empty, and run this again"
    )]
    NoBatchUnderNewKey,
    #[error("nothing is changed: this needs your own key. Put its file's name in ROOTBOOK_SIGNER. The signers are {}", signers.join(", "))]
    NoSigner { signers: Vec<String> },
    #[error("this {weakening}, so it takes a second person. Before any other change, have them run: rootbook control sign {}", proposal.display())]
    NeedsSecondSigner { weakening: Weakening, proposal: PathBuf },
    #[error("nothing is changed. trust.json is written from the control record, so your edit of it is now in {0}. To put that in force, run: rootbook control apply {0}", aside.display())]
    EditedTrust { aside: PathBuf },
    #[error("a later release has changed this cluster: use that release's `rootbook`")]
    LaterRelease,
    #[error(
        "this copy of the cluster folder is out of date: it lacks the key of the newest authority in ca.pem"
    )]
    OldAuthority,
}
