//! From the usual variables to a client of one bucket.

use std::collections::BTreeMap;
use std::str::FromStr;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::list::PaginatedListStore;
use object_store::signer::Signer;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use super::failure::with_first_cause;
use super::marks::MarkingAnswers;
use super::renewal::renewed_aside;
use crate::error::StoreError;
use crate::location::{BucketUrl, Provider};

pub trait Client: ObjectStore + PaginatedListStore + Signer {}

impl<T: ObjectStore + PaginatedListStore + Signer> Client for T {}

/// They hold keys, so this has no `Debug`.
#[derive(Clone)]
pub struct Variables(BTreeMap<String, String>);

/// Amazon keeps this ending for the buckets of S3 Express One Zone.
const DIRECTORY_BUCKET: &str = "--x-s3";
const ENDPOINTS: [&str; 6] = [
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "GOOGLE_BASE_URL",
    "AZURE_ENDPOINT",
    "AZURE_STORAGE_ENDPOINT",
];

impl Provider {
    fn variable_prefix(self) -> &'static str {
        match self {
            Self::Amazon => "AWS_",
            Self::Google => "GOOGLE_",
            Self::Azure => "AZURE_",
        }
    }
}

impl BucketUrl {
    pub(super) fn is_directory_bucket(&self) -> bool {
        self.provider == Provider::Amazon && self.bucket.ends_with(DIRECTORY_BUCKET)
    }
}

fn is_secret(name: &str) -> bool {
    ["KEY", "SECRET", "TOKEN", "CONNECTION_STRING"].iter().any(|word| name.contains(word))
}

impl Variables {
    /// A value that was read from a file often ends in a line break. An empty one is not set.
    pub fn new(variables: impl IntoIterator<Item = (String, String)>) -> Self {
        let trimmed = variables.into_iter().map(|(name, value)| (name, value.trim().to_owned()));
        let mut variables: BTreeMap<_, _> = trimmed.collect();
        variables.retain(|_, value| !value.is_empty());
        Self(variables)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    fn of(&self, provider: Provider) -> impl Iterator<Item = (&String, &String)> {
        self.0.iter().filter(move |(name, _)| {
            name.starts_with(provider.variable_prefix())
                || (provider == Provider::Azure && *name == "IDENTITY_ENDPOINT")
        })
    }

    fn apply<B, K: FromStr>(
        &self,
        provider: Provider,
        builder: B,
        set: fn(B, K, String) -> B,
    ) -> B {
        self.of(provider).fold(builder, |builder, (name, value)| {
            match name.to_ascii_lowercase().parse() {
                Ok(key) => set(builder, key, value.clone()),
                Err(_) => builder,
            }
        })
    }

    pub fn has_keys(&self, provider: Provider) -> bool {
        let files = ["GOOGLE_APPLICATION_CREDENTIALS", "GOOGLE_SERVICE_ACCOUNT"];
        self.of(provider).any(|(name, _)| is_secret(name) || files.contains(&name.as_str()))
    }

    /// Puts each secret's name in place of its value, in text that a library wrote.
    pub fn conceal(&self, provider: Provider, text: String) -> String {
        self.of(provider)
            .filter(|(name, value)| value.contains(['@', '?']) || is_secret(name))
            .fold(text, |text, (name, value)| text.replace(value, &format!("${name}")))
    }

    pub fn client(&self, url: &BucketUrl) -> Result<Box<dyn Client>, StoreError> {
        let wrong = |problem| StoreError::misconfigured(format!("{url}: {problem}"));
        self.check(url.provider).map_err(wrong)?;
        self.check_host(url).map_err(wrong)?;
        // The bucket has deadlines of its own.
        let options = ClientOptions::new().with_timeout_disabled();
        let built = match self.build(url, options.clone()) {
            // The client insists on the machine's certificates, even if it will never use one.
            Err(_) if self.allows_http(url.provider) => {
                self.build(url, options.with_no_system_certificates(true))
            }
            built => built,
        };
        built.map_err(|error| {
            let problem = self.conceal(url.provider, with_first_cause(&error));
            let prefix = url.provider.variable_prefix();
            wrong(format!("{problem}. Check the variables that start with {prefix}"))
        })
    }

    fn allows_http(&self, provider: Provider) -> bool {
        self.is_on(&format!("{}ALLOW_HTTP", provider.variable_prefix()))
    }

    fn is_on(&self, name: &str) -> bool {
        self.get(name)
            .is_some_and(|value| ["1", "true", "on", "yes", "y"].contains(&&*value.to_lowercase()))
    }

    pub(super) fn names_an_endpoint(&self, provider: Provider) -> bool {
        self.of(provider).any(|(name, _)| ENDPOINTS.contains(&name.as_str()))
    }

    /// The client would report these only at the first request, and without naming the variable.
    fn check(&self, provider: Provider) -> Result<(), String> {
        const IN_HEADERS: [&str; 3] = ["AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN", "AWS_REGION"];
        let allow_http = format!("{}ALLOW_HTTP", provider.variable_prefix());
        for (name, value) in self.of(provider) {
            if IN_HEADERS.contains(&name.as_str()) && value.contains(char::is_control) {
                return Err(format!("{name} has a line break or another control character in it"));
            }
            match value.split_once("://").filter(|_| !value.contains(['@', ' '])) {
                _ if !ENDPOINTS.contains(&name.as_str()) => {}
                Some(("http", _)) if !self.allows_http(provider) => {
                    return Err(format!(
                        "{name} is not encrypted. To allow it, set {allow_http}=true"
                    ));
                }
                Some(("http" | "https", _)) => {}
                _ => {
                    return Err(format!(
                        "{name} must be like https://HOST:PORT, with no keys in it"
                    ));
                }
            }
        }
        Ok(())
    }

    /// In this style the client takes the endpoint for the bucket, and ignores the bucket's name.
    fn check_host(&self, url: &BucketUrl) -> Result<(), String> {
        const STYLE: &str = "AWS_VIRTUAL_HOSTED_STYLE_REQUEST";
        if url.provider != Provider::Amazon || !self.is_on(STYLE) {
            return Ok(());
        }
        let bucket = &url.bucket;
        let by_rank = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
        match by_rank.into_iter().find_map(|name| Some((name, self.get(name)?))) {
            Some((name, endpoint)) if !endpoint.contains(&format!("://{bucket}.")) => {
                Err(format!("with {STYLE}, {name} must be like https://{bucket}.HOST"))
            }
            _ => Ok(()),
        }
    }

    fn build(
        &self,
        url: &BucketUrl,
        options: ClientOptions,
    ) -> object_store::Result<Box<dyn Client>> {
        // The bucket has its own retries. The client's would last three minutes.
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        Ok(match url.provider {
            Provider::Amazon => {
                // A bucket with a lock refuses a write that has no checksum. The signature needs
                // this one anyway.
                let builder = AmazonS3Builder::new()
                    .with_client_options(options)
                    .with_http_connector(MarkingAnswers)
                    .with_checksum_algorithm(Checksum::SHA256)
                    .with_s3_express(url.is_directory_bucket())
                    .with_disable_bulk_delete(true);
                let builder = self.apply(url.provider, builder, AmazonS3Builder::with_config);
                let builder = builder.with_bucket_name(&url.bucket).with_retry(retry);
                let keys = renewed_aside(builder.clone().build()?.credentials());
                Box::new(builder.with_credentials(keys).build()?)
            }
            Provider::Google => {
                let builder = GoogleCloudStorageBuilder::new()
                    .with_client_options(options)
                    .with_disable_bulk_delete(true);
                let builder =
                    self.apply(url.provider, builder, GoogleCloudStorageBuilder::with_config);
                let builder = builder.with_bucket_name(&url.bucket).with_retry(retry);
                let keys = renewed_aside(builder.clone().build()?.credentials());
                Box::new(builder.with_credentials(keys).build()?)
            }
            Provider::Azure => {
                let builder = MicrosoftAzureBuilder::new().with_client_options(options);
                let builder = self.apply(url.provider, builder, MicrosoftAzureBuilder::with_config);
                let builder = builder.with_container_name(&url.bucket).with_retry(retry);
                let keys = renewed_aside(builder.clone().build()?.credentials());
                Box::new(builder.with_credentials(keys).build()?)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::location::Location;

    /// This sends nothing: no stand-in could take the place of the zone's own host.
    #[test]
    fn a_directory_bucket_is_asked_in_its_zone_beside_a_store_that_is_not() {
        let keys = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ALLOW_HTTP"];
        let variables = Variables::new(keys.map(|name| (name.into(), "true".into())));
        for (text, is_zonal) in [("s3://anchor--use1-az4--x-s3", true), ("s3://books", false)] {
            let Ok(Location::Bucket(url)) = text.parse() else { panic!("{text}") };
            let client = format!("{:?}", variables.client(&url).unwrap());
            assert_eq!(client.contains(".s3express-use1-az4."), is_zonal, "{text}");
        }
        // The tests that send requests for such a bucket rely on this.
        let off = [("AWS_S3_EXPRESS".into(), "false".into())];
        let variables = Variables::new(variables.0.into_iter().chain(off));
        let Ok(Location::Bucket(url)) = "s3://anchor--use1-az4--x-s3".parse() else { panic!() };
        assert!(!format!("{:?}", variables.client(&url).unwrap()).contains("s3express-"));
    }
}
