//! Making MinIO keep an object through a power cut.
//!
//! MinIO syncs a new file, renames it into place, and answers without syncing the rename. Tagging the
//! object has it sync another new file on the same drives. On ext4 and XFS, that commits the journal,
//! and the first rename with it. So an object that has a tag is durable, whoever reads it.

use std::time::Duration;

use futures::future::select_all;
use http::{Method, Request};
use object_store::client::HttpClient;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::failure::Failure;
use super::line::in_time;

const TAGS: &str =
    "<Tagging><TagSet><Tag><Key>rootbook</Key><Value>synced</Value></Tag></TagSet></Tagging>";
/// As much as a server lets clocks differ.
const SIGNED_FOR: Duration = Duration::from_secs(900);

/// The bounds of the wait before a tag is sent again.
const SOONEST_REPEAT: Duration = Duration::from_millis(15);
const LATEST_REPEAT: Duration = Duration::from_millis(100);
const MOST_REPEATS: u32 = 3;

pub struct Tagger {
    http: HttpClient,
    /// What the last tag that was answered took.
    usual: Mutex<Duration>,
}

impl Tagger {
    pub fn new(http: HttpClient) -> Self {
        Self { http, usual: Mutex::new(LATEST_REPEAT) }
    }

    /// A MinIO of four servers holds about one tag in three for 100 to 500 ms, though nobody else asks
    /// for that name. A second tag passes it, and does no harm.
    pub async fn tag(&self, signer: &dyn Signer, path: &Path) -> Result<(), Failure> {
        let gap = (2 * *self.usual.lock()).clamp(SOONEST_REPEAT, LATEST_REPEAT);
        let tries = (0..=MOST_REPEATS).map(|repeat| {
            Box::pin(async move {
                if repeat > 0 {
                    sleep(gap * repeat).await;
                }
                let began = Instant::now();
                tag(signer, &self.http, path).await.map(|()| began.elapsed())
            })
        });
        let took = select_all(tries).await.0?;
        *self.usual.lock() = took;
        Ok(())
    }
}

/// `object_store` has no call for this.
async fn tag(signer: &dyn Signer, http: &HttpClient, path: &Path) -> Result<(), Failure> {
    let exchange = async {
        let options = SignedUrlOptions::new().with_query([("tagging", "")]);
        let url = signer.signed_url_opts(Method::PUT, path, SIGNED_FOR, &options).await?;
        let request = Request::put(url.as_str()).body(TAGS.to_owned().into()).map_err(failed)?;
        let answer = http.execute(request).await.map_err(failed)?;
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

fn failed(error: impl std::error::Error + Send + Sync + 'static) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: Box::new(error) }
}
