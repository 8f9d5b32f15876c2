//! What `verify` does with an account's statement.

use std::process::ExitCode;

use anyhow::{Context, Result};
use rootbook_client::trust_files::TrustFiles;
use rootbook_protocol::{AccountStatement, Balance, Header, ReceiptError, Signer};
use rootbook_protocol::{StatementError, Trust, Vouched};

use crate::commands::earlier_trust::{mention_earlier_trust, suggest_earlier_trust};
use crate::output::{Output, counted, harmless, note, time};

/// The opening receipt is judged by `opening_files`.
pub fn check(
    statement: &AccountStatement,
    name: &str,
    (files, opening_files): (&TrustFiles, &TrustFiles),
) -> Result<Vouched> {
    let AccountStatement { opening_receipt: opening, closing_receipt: closing, .. } = statement;
    let with_file = |it: &Trust| opening.verify(it).map(|_| it.clone()).map_err(|_| it.clone());
    let (Ok(opening_trust) | Err(opening_trust)) =
        &opening_files.judge(&opening.header.header, with_file);
    let vouched =
        files.judge(&closing.header.header, |trust| statement.verify(trust, opening_trust));
    vouched.inspect_err(mention_other_trust).with_context(|| format!("{name} does not hold"))
}

pub fn mention_other_trust(error: &StatementError) {
    match error {
        StatementError::Closing(ReceiptError::Trust(error)) => mention_earlier_trust(error),
        StatementError::Opening(ReceiptError::Trust(error)) => {
            mention_earlier_trust(error);
            note("--opening-trust FILE names a trust file for the opening receipt alone.");
        }
        StatementError::Unsigned => suggest_earlier_trust(),
        _ => {}
    }
}

pub fn verify_account_statement(
    statement: &AccountStatement,
    name: &str,
    files: (&TrustFiles, &TrustFiles),
    output: Output,
) -> Result<ExitCode> {
    let vouched = check(statement, name, files)?;
    output.print(statement.summary(&vouched), in_words(statement, &vouched))
}

fn in_words(statement: &AccountStatement, vouched: &Vouched) -> String {
    let Vouched { period, all_assets, cosigners, signers, .. } = vouched;
    let end = |header: &Header, moment_ms: Option<u64>, balances: &[Balance]| {
        let held = Vec::from_iter(balances.iter().map(|it| format!("{} {}", it.balance, it.asset)));
        let held = if held.is_empty() { "nothing".into() } else { held.join(", ") };
        let moment =
            moment_ms.map_or(String::new(), |ms| format!(", the last before {}", time(ms)));
        format!(
            "{held}\n            batch {}, closed {}{moment}",
            header.batch,
            time(header.time_ms)
        )
    };
    let signer = |signer: &Signer| match signer {
        Signer::Exchange => "the exchange".to_owned(),
        Signer::Delegate(key) => format!("the exchange's delegate {key}"),
        Signer::Auditor(name) => format!("the open auditor \"{}\"", harmless(name)),
    };
    let scope = match all_assets {
        true => "every asset".to_owned(),
        false => {
            let names = Vec::from_iter(statement.assets.iter().map(|asset| asset.as_str()));
            format!("only {}", names.join(", "))
        }
    };
    let mut text = format!(
        "Verified: a statement of account \"{}\", for {scope}.\n  opening   {}\n  changes   {}\n  \
         closing   {}\n  cosigned  by {}\n  signed by {}\n\
         Both ends are proved. That the lines between are right, and that none is missing, is the \
         word of whoever signed.",
        harmless(statement.account.as_str()),
        end(&period.opening, period.from_ms, &statement.opening),
        counted(statement.changes.count(), "line", "lines"),
        end(&period.closing, period.to_ms, &statement.closing),
        counted(*cosigners as u64, "auditor", "auditors"),
        Vec::from_iter(signers.iter().map(signer)).join(", and "),
    );
    if statement.opening_receipt.entries.len() < statement.assets.len() {
        text += "\nSo is that the account had none of the other assets.";
    }
    let receipts = [&statement.opening_receipt, &statement.closing_receipt];
    if statement.credential.is_some() || receipts.iter().any(|receipt| receipt.reveals_proof_key) {
        text += "\nThis statement holds the proof key: its reader can see all of the account's balances.";
    }
    text
}
