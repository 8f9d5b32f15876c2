//! Marking S3's answers with what they say in headers that its client drops.

use async_trait::async_trait;
use http::{HeaderMap, Method};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

/// Among the extensions of an answer about a replica.
#[derive(Clone)]
pub struct Replica;

/// Among those of MinIO's answers.
#[derive(Clone)]
pub struct FromMinio;

/// Among those of MinIO's answers that show no tag, with the client that can [add one](super::syncing).
/// A replica gets none, since a change could have it taken for the original.
#[derive(Clone)]
pub struct Unsynced(pub HttpClient);

#[derive(Debug)]
pub struct MarkingAnswers;

#[derive(Debug)]
struct Marking(HttpClient);

impl HttpConnector for MarkingAnswers {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Marking(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Marking {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_head = request.method() == Method::HEAD;
        let mut answer = self.0.execute(request).await?;
        if is_from_minio(answer.headers()) {
            answer.extensions_mut().insert(FromMinio);
        }
        // The client keeps only the status and the body of a failure, and the answer to a HEAD has no body.
        let code = answer.headers().get("x-minio-error-code").and_then(|it| it.to_str().ok());
        if let Some(body) = code.filter(|_| is_head).map(|code| format!("<Code>{code}</Code>")) {
            *answer.body_mut() = body.into();
        }
        let headers = answer.headers();
        if headers.get("x-amz-replication-status").is_some_and(|it| it == "REPLICA") {
            answer.extensions_mut().insert(Replica);
        } else if is_from_minio(headers) && !headers.contains_key("x-amz-tagging-count") {
            answer.extensions_mut().insert(Unsynced(self.0.clone()));
        }
        Ok(answer)
    }
}

/// A proxy may put its own name in `server`. MinIO's host id is a SHA-256 in hex, and Amazon's is Base64.
fn is_from_minio(headers: &HeaderMap) -> bool {
    let value = |name| headers.get(name).map_or(&[][..], |it| it.as_bytes());
    let host = value("x-amz-id-2");
    value("server").starts_with(b"MinIO")
        || (host.len() == 64 && host.iter().all(u8::is_ascii_hexdigit))
}
