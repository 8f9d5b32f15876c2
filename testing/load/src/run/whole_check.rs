//! The calls of one user's whole check, as the client library or the page makes them.

use rootbook_client::prove::{CosignedAnswer, FetchError, ProofServer};
use rootbook_protocol::{
    Attested, AttestedAnswer, BatchNumber, Encoded, ProofAnswer, Trust, UserRequest,
};
use serde::de::DeserializeOwned;

use super::Load;
use super::connection::Connection;
use crate::oracle::{Asked, Checked, Failure, Oracle};

const COSIGNING_WAIT_MS: u64 = 1_000;
/// As the page does, a check of the newest root then makes do with the newest that is cosigned.
const NEWEST_WAIT_MS: u64 = 800;

pub struct WholeCheck<'a> {
    pub load: &'a Load,
    pub oracle: &'a Oracle,
    pub server: &'a ProofServer,
    pub connection: &'a mut Connection,
}

impl WholeCheck<'_> {
    pub async fn make(mut self, asked: &Asked<'_>) -> Result<Checked, Failure> {
        let trust = &self.oracle.trust;
        let mut request = asked.request();
        let decoded = UserRequest::decode(&request).expect("the checker writes sound requests");
        if self.load.page {
            self.open_page().await?;
            request = serde_json::to_vec(&decoded).expect("a request has string keys");
        }
        let mut wanted = trust.require.iter().map(|it| it.at_least).max().unwrap_or(0);
        let AttestedAnswer { answer, mut attested } = if self.load.two_calls {
            let answer: ProofAnswer = self.call("/v1/proofs?catch_up=true", &request).await?;
            AttestedAnswer { attested: self.root(answer.batch, wanted).await?, answer }
        } else if decoded.into_parts().0.batch.is_none() {
            let path = format!("/v1/checks?catch_up=true&cosigned=true&wait_ms={NEWEST_WAIT_MS}");
            self.call::<CosignedAnswer>(&path, &request).await?.checked
        } else {
            let query = format!("catch_up=true&cosigners={wanted}&wait_ms={COSIGNING_WAIT_MS}");
            self.call(&format!("/v1/checks?{query}"), &request).await?
        };
        let batch = answer.batch;
        while !self.oracle.is_cosigned(batch, &attested).map_err(Failure::Wrong)? {
            let held = trust.cosigners(&attested.header.header, &attested.cosignatures);
            if held < wanted {
                return Err(FetchError::NotYet(format!("batch {batch} is not cosigned")).into());
            }
            // Enough in number, but not of the kinds that the trust file demands.
            wanted = held + 1;
            attested = self.root(batch, wanted).await?;
        }
        self.oracle.check(self.server, asked, &answer.encode()).await
    }

    async fn open_page(&mut self) -> Result<(), Failure> {
        self.connection.call("/", &[]).await.map_err(FetchError::from)?;
        if self.load.two_calls {
            self.connection.hang_up_after(self.load.linger());
        }
        let served = self.connection.call("/v1/trust", &[]).await.map_err(FetchError::from)?;
        match serde_json::from_slice::<Trust>(served) {
            Ok(trust) if trust.ledger == self.oracle.trust.ledger => Ok(()),
            _ => Err(Failure::Wrong(format!("{}: a wrong trust file", self.server.url()))),
        }
    }

    async fn root(&mut self, batch: BatchNumber, wanted: usize) -> Result<Attested, Failure> {
        let path = format!("/v1/roots/{batch}?cosigners={wanted}&wait_ms={COSIGNING_WAIT_MS}");
        self.call(&path, &[]).await
    }

    async fn call<T>(&mut self, path: &str, body: &[u8]) -> Result<T, Failure>
    where
        T: Encoded + DeserializeOwned,
    {
        let answer = self.connection.call(path, body).await.map_err(FetchError::from)?;
        let decoded = match self.load.page {
            true => serde_json::from_slice(answer).map_err(|error| error.to_string()),
            false => T::decode(answer).map_err(|error| error.to_string()),
        };
        decoded.map_err(|error| Failure::Wrong(format!("{}{path}: {error}", self.server.url())))
    }
}
