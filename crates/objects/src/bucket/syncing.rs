//! Making MinIO keep an object through a power cut.
//!
//! MinIO syncs a new file, renames it into place, and answers without syncing the rename. Tagging the
//! object has it sync another new file on the same drives. On ext4 and XFS, that commits the journal,
//! and the first rename with it. So an object that has a tag is durable, whoever reads it.
//!
//! A copy onto itself would be quicker, but MinIO does that in place, so a power cut could empty the object.

use std::time::Duration;

use http::{Method, Request};
use object_store::client::HttpClient;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};

use super::failure::Failure;
use super::line::in_time;

const TAGS: &str =
    "<Tagging><TagSet><Tag><Key>rootbook</Key><Value>synced</Value></Tag></TagSet></Tagging>";
/// As much as a server lets clocks differ.
const SIGNED_FOR: Duration = Duration::from_secs(900);

pub struct Tagger {
    http: HttpClient,
}

impl Tagger {
    pub fn new(http: HttpClient) -> Self {
        Self { http }
    }

    /// `object_store` has no call for this.
    pub async fn tag(&self, signer: &dyn Signer, path: &Path) -> Result<(), Failure> {
        let exchange = async {
            let options = SignedUrlOptions::new().with_query([("tagging", "")]);
            let url = signer.signed_url_opts(Method::PUT, path, SIGNED_FOR, &options).await?;
            let request =
                Request::put(url.as_str()).body(TAGS.to_owned().into()).map_err(failed)?;
            let answer = self.http.execute(request).await.map_err(failed)?;
            Ok((answer.status(), answer.into_body().bytes().await.map_err(failed)?))
        };
        let (status, body) = in_time(0, exchange).await?;
        if status.is_success() {
            return Ok(());
        }
        match Failure::answer(status.as_u16(), &String::from_utf8_lossy(&body)) {
            failure if failure.says_absent() => Err(Failure::Other("it has just been lost".into())),
            failure => Err(failure),
        }
    }
}

fn failed(error: impl std::error::Error + Send + Sync + 'static) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: Box::new(error) }
}
