//! What a failed request means, and what to tell the operator.
//!
//! `object_store`'s own kinds say too much: `NotFound` is also a missing bucket or a proxy's 404, and
//! `AlreadyExists` is any 409. So this goes by the status and the service's code. The rest of an
//! answer is never repeated, since it can hold the key's id, a token and the signed request.

use std::error::Error;
use std::iter::successors;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

use super::renewal::LENDER;
use crate::error::StoreErrorKind::{self, Denied, Full, Locked, Misconfigured, Unreachable};
use crate::location::Provider;

#[derive(Clone, Copy)]
pub enum Action {
    Create,
    Read,
    List,
    Remove,
    Tag,
}

pub enum Failure {
    Silence,
    /// The request was not sent, since the service has asked for fewer.
    NoTurn,
    /// `code` is empty if the answer had none.
    Answer {
        status: u16,
        code: String,
    },
    /// The request could not be made, from these settings.
    Unsendable(String),
    /// The request was not sent, since this befell the one for a role's keys.
    NoKeys(Box<Failure>),
    Other(String),
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        match &error {
            object_store::Error::Generic { store: LENDER, source } => {
                Self::NoKeys(Box::new(Self::of(source.as_ref())))
            }
            _ => Self::of(&error),
        }
    }
}

impl Failure {
    pub fn answer(status: u16, body: &str) -> Self {
        Self::Answer { status, code: code_in(body).unwrap_or_default().into() }
    }

    fn of(error: &(dyn Error + 'static)) -> Self {
        let causes = || successors(Some(error), |&cause| cause.source());
        let request = causes().find_map(|cause| cause.downcast_ref::<RetryError>());
        let transport = causes().find_map(|cause| cause.downcast_ref::<HttpError>());
        if let Some((status, request)) = request.and_then(RetryError::status).zip(request) {
            return Self::answer(status.as_u16(), request.body().unwrap_or_default());
        }
        // Azure's client removes by Blob Batch, and of one blob's answer keeps only the status, in
        // a private type. That is 409 for a lock, and for a blob with snapshots, which also keep it.
        let is_kept = |text: String| {
            text.starts_with("Bulk delete request failed for key") && text.ends_with("(code: 409)")
        };
        if causes().map(ToString::to_string).any(is_kept) {
            return Self::Answer { status: 409, code: "BlobImmutableDueToPolicy".into() };
        }
        // The first has the address, which shows when it was the keys that could not be fetched.
        let text = request.map_or_else(|| with_first_cause(error), |own| with_first_cause(own));
        match transport.map(HttpError::kind) {
            Some(HttpErrorKind::InvalidRequest) => Self::Unsendable(text),
            // The one failure of a request that has neither: a redirect that names no address.
            None if request.is_some() => Self::Answer { status: 301, code: String::new() },
            _ => Self::Other(text),
        }
    }
}

/// The libraries' own words often stop at "builder error" or "error sending request".
pub fn with_first_cause(error: &dyn Error) -> String {
    let text = error.to_string();
    let first = successors(error.source(), |&cause| cause.source()).last();
    match first.map(ToString::to_string) {
        Some(cause) if !text.contains(&cause) => format!("{text}: {cause}"),
        _ => text,
    }
}

fn code_in(body: &str) -> Option<&str> {
    let code = body.split_once("<Code>")?.1.split_once("</Code>")?.0;
    let is_plain = code.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.');
    (code.len() <= 64 && is_plain).then_some(code)
}

impl Failure {
    pub fn says_absent(&self) -> bool {
        matches!(self, Self::Answer { status: 404, code } if code == "NoSuchKey" || code == "BlobNotFound")
    }

    pub fn is_answer_without_code(&self) -> bool {
        matches!(self, Self::Answer { code, .. } if code.is_empty())
    }

    /// Whether the same request may well get another answer.
    pub fn may_pass(&self, provider: Provider) -> bool {
        self.explain(provider, Action::Read).0 == Unreachable
    }

    pub fn says_taken(&self) -> bool {
        let codes = ["PreconditionFailed", "ConditionNotMet", "BlobAlreadyExists"];
        matches!(self, Self::Answer { status: 409 | 412, code } if codes.contains(&code.as_str()))
    }

    /// Not any 503, nor MinIO's `SlowDownRead`, which it also gives for one damaged object.
    pub fn says_slow_down(&self) -> bool {
        let Self::Answer { status, code } = self else { return false };
        let codes = ["SlowDown", "ServerBusy", "TooManyRequests", "RequestLimitExceeded"];
        *status == 429 || codes.contains(&code.as_str()) || code.contains("Throttling")
    }

    pub fn says_past_the_end(&self) -> bool {
        matches!(self, Self::Answer { status: 416, .. })
    }

    pub fn explain(&self, provider: Provider, action: Action) -> (StoreErrorKind, String) {
        match self {
            Self::Silence => (Unreachable, "no answer came in time".into()),
            Self::NoTurn => {
                (Unreachable, "the service has said SlowDown, and other requests came first".into())
            }
            // Amazon's own tools read AWS_CA_BUNDLE, and this client does not.
            Self::Other(text) if text.contains("UnknownIssuer") => (
                Unreachable,
                format!(
                    "{text}. If its authority is private, name that certificate in SSL_CERT_FILE"
                ),
            ),
            Self::Other(text) => (Unreachable, text.clone()),
            Self::Unsendable(text) => (
                Misconfigured,
                format!("{text}. Check {} and {}", address(provider), keys(provider)),
            ),
            Self::Answer { status, code } => {
                let (kind, advice) = advise(provider, action, *status, code);
                (kind, format!("{}. {advice}", answered(*status, code)))
            }
            Self::NoKeys(failure) => {
                let (kind, mut problem) = failure.explain(provider, action);
                if let Self::Answer { status, code } = &**failure {
                    problem = answered(*status, code);
                }
                (kind, format!("the cloud gave no keys for this role or account: {problem}"))
            }
        }
    }
}

fn answered(status: u16, code: &str) -> String {
    format!("the answer was {status} {code}").trim_end().to_owned()
}

fn advise(provider: Provider, action: Action, status: u16, code: &str) -> (StoreErrorKind, String) {
    match (status, code) {
        (_, "NoSuchBucket" | "ContainerNotFound") => {
            (Misconfigured, format!("Make the bucket, or check its name and {}", address(provider)))
        }
        (_, "RequestTimeTooSkewed") => (Misconfigured, "Set this machine's clock".into()),
        (_, "InvalidObjectState" | "BlobArchived") => {
            (Misconfigured, "Move the object to a storage class that can be read at once".into())
        }
        (507, _) | (_, "XMinioAdminBucketQuotaExceeded" | "QuotaExceeded") => {
            (Full, "Add room, or raise the bucket's quota".into())
        }
        (
            _,
            "ObjectLocked"
            | "RetentionPolicyNotMet"
            | "ObjectUnderActiveHold"
            | "BlobImmutableDueToPolicy"
            | "BlobImmutableDueToLegalHold",
        ) => (Locked, "The bucket's lock keeps it".into()),
        (401, _)
        | (
            _,
            "InvalidAccessKeyId"
            | "SignatureDoesNotMatch"
            | "ExpiredToken"
            | "InvalidToken"
            | "AuthenticationFailed",
        ) => (Denied, format!("Check {}", keys(provider))),
        (403, _) => (Denied, format!("These keys need {}", right(provider, action))),
        (413, _) | (_, "EntityTooLarge") => (
            Misconfigured,
            "The object is too large for the service, or a proxy before it. Lift its limit on the size \
             of a request's body, as with nginx's `client_max_body_size 0`"
                .into(),
        ),
        (501, _) => {
            (Misconfigured, "The service must support conditional writes and checksums".into())
        }
        (408 | 409 | 429 | 500.., _)
        | (
            _,
            "RequestTimeout" | "Throttling" | "ThrottlingException" | "KMS.ThrottlingException",
        ) => (Unreachable, "The service is busy or failing".into()),
        (_, "BadDigest" | "IncompleteBody") => {
            (Unreachable, "The request was damaged on its way".into())
        }
        _ if code.starts_with("KMS.") || code.starts_with("CloudKms") => {
            (Misconfigured, "Check the key that encrypts the bucket".into())
        }
        _ => (Misconfigured, format!("Check {}", address(provider))),
    }
}

fn address(provider: Provider) -> &'static str {
    match provider {
        Provider::Amazon => "AWS_REGION or AWS_ENDPOINT",
        Provider::Google => "GOOGLE_BASE_URL",
        Provider::Azure => "AZURE_STORAGE_ACCOUNT_NAME",
    }
}

pub fn keys(provider: Provider) -> &'static str {
    match provider {
        Provider::Amazon => "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any AWS_SESSION_TOKEN",
        Provider::Google => "GOOGLE_APPLICATION_CREDENTIALS",
        Provider::Azure => "AZURE_STORAGE_ACCOUNT_KEY",
    }
}

fn right(provider: Provider, action: Action) -> &'static str {
    match (provider, action) {
        (_, Action::Tag) => "s3:PutObjectTagging",
        (Provider::Amazon, Action::Create) => "s3:PutObject",
        // Without the second, S3 answers 403 for an object that is absent.
        (Provider::Amazon, Action::Read) => "s3:GetObject, and s3:ListBucket on the bucket",
        (Provider::Amazon, Action::List) => "s3:ListBucket",
        (Provider::Amazon, Action::Remove) => "s3:DeleteObject",
        (Provider::Google, Action::Create) => "storage.objects.create",
        (Provider::Google, Action::Read) => "storage.objects.get",
        (Provider::Google, Action::List) => "storage.objects.list",
        (Provider::Google, Action::Remove) => "storage.objects.delete",
        (Provider::Azure, Action::Read | Action::List) => "the role Storage Blob Data Reader",
        (Provider::Azure, _) => "the role Storage Blob Data Contributor",
    }
}

impl Action {
    pub fn verb(self) -> &'static str {
        match self {
            Self::Create => "creating",
            Self::Read => "reading",
            Self::List => "listing",
            Self::Remove => "removing",
            Self::Tag => "tagging",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unknown_authority_gets_advice_about_certificates() {
        let is_advised = |text: &str| {
            let (_, message) = Failure::Other(text.into()).explain(Provider::Amazon, Action::Read);
            message.contains("SSL_CERT_FILE")
        };
        assert!(is_advised("error sending request: invalid peer certificate: UnknownIssuer"));
        assert!(!is_advised("error sending request: Connection refused"));
    }
}
