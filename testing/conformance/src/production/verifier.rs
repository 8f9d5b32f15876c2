//! The requests that need no auditor, put to the protocol crate.

use anyhow::{Result, bail, ensure};
use rootbook_protocol::{Account, Amount, Asset, Leaf, Proof, Receipt, Subtree, value_hash};
use rootbook_protocol::{AccountStatement, JointReceipt, Statement, Strict, TotalsStatement};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{Answer, Request};

fn read<'a, T: Deserialize<'a>>(json: &'a Value) -> Result<T> {
    Ok(Strict::deserialize(json)?.0)
}

/// An error is a refusal.
pub fn answer(request: &Request) -> Result<Answer> {
    Ok(Answer::Ok(match request {
        Request::Entry { secret, account, asset, amount } => {
            let (account, amount): (Account, Amount) = (account.parse()?, amount.parse()?);
            ensure!(!amount.is_zero(), "an amount of zero is no entry");
            let (asset, proof_key) =
                (Asset::from_input(asset.as_bytes())?, secret.proof_key(&account));
            let tag = secret.tag(&account, &asset);
            let leaf = Leaf { path: tag.path(), value_hash: value_hash(&tag, amount, &asset) };
            json!({
                "proof_key": proof_key,
                "nonce": proof_key.nonce(&asset),
                "tag": tag,
                "path": leaf.path,
                "value_hash": leaf.value_hash,
                "leaf": leaf.hash(),
            })
        }
        Request::Root { leaves } => {
            let mut leaves =
                Vec::from_iter(leaves.iter().map(|&(path, value_hash)| Leaf { path, value_hash }));
            leaves.sort_unstable();
            ensure!(leaves.is_sorted_by(|a, b| a.path < b.path), "a path is repeated");
            json!({"root": Subtree::of(&leaves, 0).root()})
        }
        Request::Signature { key, message, signature } => {
            ensure!(key.verifies(&message.0, signature), "the signature does not hold");
            json!({})
        }
        Request::Proof { root, paths, proof } => {
            json!({"values": Proof(proof.0.clone()).verify(root, paths)?})
        }
        Request::Receipt { trust, receipt } => {
            let proved = read::<Receipt>(receipt)?.verify(&read(trust)?)?;
            json!({
                "account": proved.account,
                "asset": proved.asset,
                "balance": proved.holding.balance(),
                "batch": proved.header.batch,
                "root": proved.header.post_root,
                "cosigners": proved.cosigners,
            })
        }
        Request::JointReceipt { trust, receipt } => {
            let proved = read::<JointReceipt>(receipt)?.verify(&read(trust)?)?;
            let entry =
                |one: &Statement| json!({"asset": one.asset, "balance": one.holding.balance()});
            json!({
                "account": proved[0].account,
                "entries": Value::from_iter(proved.iter().map(entry)),
                "batch": proved[0].header.batch,
                "root": proved[0].header.post_root,
                "cosigners": proved[0].cosigners,
            })
        }
        Request::Totals { trust, statement } => {
            let shown = read::<TotalsStatement>(statement)?.verify(&read(trust)?)?;
            json!({"batch": shown.header.batch, "root": shown.header.post_root, "totals": shown.totals})
        }
        Request::AccountStatement { trust, opening_trust, statement } => {
            let statement = read::<AccountStatement>(statement)?;
            let opening_trust = read(opening_trust.as_ref().unwrap_or(trust))?;
            let vouched = statement.verify(&read(trust)?, &opening_trust)?;
            json!(statement.summary(&vouched))
        }
        Request::Unknown => return Ok(Answer::Unsupported(true)),
        Request::Start { .. } | Request::Batch { .. } | Request::Header { .. } => {
            bail!("no auditor has started")
        }
    }))
}
