// Pays 0.25 BTC from one account to another, then prints the payee's link. Running it again with
// the same ids pays nothing more.
//
//     cargo run -p rootbook-exchange --example back_end -- DIR ID AFTER

use anyhow::{Context, Result, bail};
use rootbook_exchange::{Batch, Changes, Exchange, Outcome};

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).context("give DIR, ID and AFTER");
    let exchange = Exchange::open(argument(1)?)?;
    println!("{}", pay(&exchange, argument(2)?.parse()?, argument(3)?.parse()?).await?);
    Ok(())
}

pub async fn pay(exchange: &Exchange, id: u64, after: u64) -> Result<String> {
    let (payer, payee, btc) = ("1001".parse()?, "1002".parse()?, "BTC".parse()?);
    let mut changes = Changes::new();
    changes.debit(&payer, btc, "0.25".parse()?);
    changes.credit(&payee, btc, "0.25".parse()?);
    let batch = Batch { id, after: Some(after), rows: changes.finish() };

    loop {
        match exchange.submit(batch.clone()).await {
            Outcome::Saved { batch, root } => break println!("batch {batch} has root {root}"),
            Outcome::Rejected(reason) => bail!("nothing changed: {reason}"),
            // The same id with the same rows can be sent any number of times, and applies once.
            Outcome::Unknown { cause } => eprintln!("trying again: {cause}"),
        }
    }
    exchange.issuer()?.link("https://proofs.example", &payee, &[btc])
}
