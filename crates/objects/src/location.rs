//! Where a store is, as users write it.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// With the longest name of an object, this stays within the 1,024 bytes that all three services allow.
const MAX_URL_BYTES: usize = 500;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Location {
    Folder(PathBuf),
    Bucket(BucketUrl),
    /// Only for the anchor.
    Etcd(EtcdUrl),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EtcdUrl {
    /// Each is `HOST:PORT`.
    pub(crate) members: Vec<String>,
    /// Ends in `/`.
    pub(crate) prefix: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketUrl {
    pub(crate) provider: Provider,
    pub(crate) bucket: String,
    /// Empty, or ends in `/`.
    pub(crate) prefix: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provider {
    Amazon,
    Google,
    Azure,
}

/// None repeats the text, which may hold a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LocationError {
    #[error("a store is s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, az://CONTAINER/PREFIX or a folder")]
    UnknownForm,
    #[error(
        "an anchor in etcd is etcd://HOST:PORT,HOST:PORT/PREFIX, with a prefix of letters, digits \
         and - _ . = /. A password goes in ETCDCTL_USER, and TLS needs ETCDCTL_CACERT"
    )]
    Etcd,
    #[error(
        "a store's URL cannot hold keys, a port or options. Give those in variables, such as \
         AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT"
    )]
    Credentials,
    #[error(
        "a bucket and each part of its prefix are made of letters, digits and - _ . =, and the URL \
         has {MAX_URL_BYTES} bytes at most"
    )]
    BadName,
}

impl Provider {
    fn scheme(self) -> &'static str {
        match self {
            Self::Amazon => "s3",
            Self::Google => "gs",
            Self::Azure => "az",
        }
    }
}

impl Location {
    /// With a relative folder starting at `base`.
    pub fn under(&self, base: &Path) -> Self {
        match self {
            Self::Folder(path) => Self::Folder(base.join(path)),
            Self::Bucket(_) | Self::Etcd(_) => self.clone(),
        }
    }

    pub fn is_outside(&self) -> bool {
        !matches!(self, Self::Folder(_))
    }
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        // A mistyped URL, such as `s3:/bucket`, must not become a folder.
        let (scheme, rest) = match text.split_once(':') {
            Some((scheme, rest)) if !scheme.contains('/') => (scheme.to_ascii_lowercase(), rest),
            _ if text.trim().is_empty() => return Err(LocationError::UnknownForm),
            _ => return Ok(Self::Folder(text.into())),
        };
        if scheme == "etcd" {
            return EtcdUrl::parse(rest).map(Self::Etcd).ok_or(LocationError::Etcd);
        }
        let providers = [Provider::Amazon, Provider::Google, Provider::Azure];
        let provider = providers.into_iter().find(|provider| provider.scheme() == scheme);
        let provider = provider.ok_or(LocationError::UnknownForm)?;
        let path = rest.strip_prefix("//").ok_or(LocationError::UnknownForm)?.trim_end_matches('/');
        if path.contains(['@', ':', '?', '#']) {
            return Err(LocationError::Credentials);
        }
        if text.len() > MAX_URL_BYTES || !path.split('/').all(is_part) {
            return Err(LocationError::BadName);
        }
        let (bucket, prefix) = match path.split_once('/') {
            Some((bucket, prefix)) => (bucket, format!("{prefix}/")),
            None => (path, String::new()),
        };
        Ok(Self::Bucket(BucketUrl { provider, bucket: bucket.into(), prefix }))
    }
}

impl EtcdUrl {
    fn parse(after_scheme: &str) -> Option<Self> {
        let (members, prefix) = after_scheme.strip_prefix("//")?.split_once('/')?;
        let prefix = prefix.trim_end_matches('/');
        let is_sound = after_scheme.len() <= MAX_URL_BYTES
            && members.split(',').all(is_member)
            && prefix.split('/').all(is_part);
        let members = members.split(',').map(str::to_owned).collect();
        is_sound.then(|| Self { members, prefix: format!("{prefix}/") })
    }
}

fn is_member(text: &str) -> bool {
    let address = text.parse::<http::uri::Authority>();
    !text.contains('@') && address.is_ok_and(|it| !it.host().is_empty() && it.port().is_some())
}

fn is_part(part: &str) -> bool {
    !matches!(part, "" | "." | "..")
        && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.=".contains(&byte))
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let url = format!("{}://{}/{}", self.provider.scheme(), self.bucket, self.prefix);
        formatter.write_str(url.trim_end_matches('/'))
    }
}

impl fmt::Display for EtcdUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "etcd://{}/{}", self.members.join(","), self.prefix.trim_end_matches('/'))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(formatter),
            Self::Bucket(url) => url.fmt(formatter),
            Self::Etcd(url) => url.fmt(formatter),
        }
    }
}

impl TryFrom<String> for Location {
    type Error = LocationError;

    fn try_from(text: String) -> Result<Self, LocationError> {
        text.parse()
    }
}

impl From<Location> for String {
    fn from(location: Location) -> Self {
        location.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::LocationError::*;
    use super::*;

    #[test]
    fn every_spelling_of_a_place_is_written_back_in_one_way() {
        for (text, written, is_outside) in [
            ("s3://books", "s3://books", true),
            ("S3://books/", "s3://books", true),
            ("gs://my_books/env=Prod/a.b//", "gs://my_books/env=Prod/a.b", true),
            ("az://books/one", "az://books/one", true),
            ("ETCD://a:2379,[::1]:2379/a/b/", "etcd://a:2379,[::1]:2379/a/b", true),
            ("store", "store", false),
            ("/mnt/a:b/my store", "/mnt/a:b/my store", false),
        ] {
            let location: Location = serde_json::from_value(text.into()).unwrap();
            assert_eq!(serde_json::to_value(&location).unwrap(), written);
            assert_eq!(location.is_outside(), is_outside);
            assert_eq!(written.parse(), Ok(location));
        }
    }

    #[test]
    fn a_wrong_url_is_refused_and_is_not_a_folder() {
        for (text, refusal) in [
            ("", UnknownForm),
            ("s3:/books", UnknownForm),
            ("s3:books", UnknownForm),
            (" s3://books", UnknownForm),
            ("https://books.example/a", UnknownForm),
            ("etcd://a:2379,b/books", Etcd),
            ("etcd://a:2379,b:2379", Etcd),
            ("etcd://root:secret@a:2379/books", Etcd),
            ("etcd://http://a:2379/books", Etcd),
            ("s3://key:se/cret@books/a", Credentials),
            ("az://books/a?sig=secret", Credentials),
            ("s3://minio:9000/books", Credentials),
            ("s3://", BadName),
            ("s3:///a", BadName),
            ("s3://books/a//b", BadName),
            ("s3://books/../other", BadName),
            ("s3://books/a\r", BadName),
        ] {
            assert_eq!(text.parse::<Location>(), Err(refusal), "{text}");
        }
    }
}
