//! The rustls configurations.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::AlertDescription::{HandshakeFailure, ProtocolVersion, UnrecognisedName};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoServerSessionStorage, ParsedCertificate};
use rustls::time_provider::TimeProvider;
use rustls::version::{TLS12, TLS13};
use rustls::{
    CertificateError, ClientConfig, CommonState, ConfigBuilder, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, RootCertStore, ServerConfig, SignatureScheme,
    SupportedProtocolVersion, WantsVerifier,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{CredentialError, Credentials};

/// All of an RFC 8410 public key but the key.
const SPKI_PREFIX: &[u8; 12] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

type Versions = &'static [&'static SupportedProtocolVersion];

static MEMBER_VERSIONS: Versions = &[&TLS13];
/// Many proxies still speak only 1.2, on either side.
static PUBLIC_VERSIONS: Versions = &[&TLS13, &TLS12];

/// A member's two ways to dial.
#[derive(Clone)]
pub(crate) struct Connectors {
    pub under_authority: TlsConnector,
    pub to_anybody: TlsConnector,
}

pub(crate) fn mutual(
    credentials: &Credentials,
    clock: fn() -> SystemTime,
) -> Result<(TlsAcceptor, Connectors), CredentialError> {
    let chain = certificates_in(&credentials.certificate_pem)?;
    let key = private_key(&credentials.key_pem)?;
    let holder = Arc::new(KeyHolder(provider().signature_verification_algorithms));
    let mut server = server_builder(MEMBER_VERSIONS)
        .with_client_cert_verifier(holder.clone())
        .with_single_cert(chain.clone(), key.clone_key())
        .map_err(CredentialError::of("the certificate"))?;
    let mut client = client_builder(only_ed25519(provider()), MEMBER_VERSIONS)
        .with_root_certificates(roots(&credentials.authority_pem)?)
        .with_client_auth_cert(chain, key)
        .map_err(CredentialError::of("the certificate"))?;
    // Members keep their connections, and each new one proves its key afresh.
    server.send_tls13_tickets = 0;
    client.resumption = Resumption::disabled();
    client.time_provider = Arc::new(WithinValidity(clock));
    let mut to_anybody = client.clone();
    to_anybody.dangerous().set_certificate_verifier(holder);
    let [under_authority, to_anybody] = [client, to_anybody].map(|it| Arc::new(it).into());
    Ok((Arc::new(server).into(), Connectors { under_authority, to_anybody }))
}

/// Members' certificates run from 1975 to 4096, and a machine's clock can be outside even that.
#[derive(Debug)]
struct WithinValidity(fn() -> SystemTime);

impl TimeProvider for WithinValidity {
    fn current_time(&self) -> Option<UnixTime> {
        let [in_1980, in_4000] = [10, 2030].map(|years| Duration::from_secs(years * 31_557_600));
        let now = self.0().duration_since(UNIX_EPOCH).unwrap_or_default();
        Some(UnixTime::since_unix_epoch(now.clamp(in_1980, in_4000)))
    }
}

pub(crate) fn public_server(chain: &str, key: &str) -> Result<TlsAcceptor, CredentialError> {
    let mut server = server_builder(PUBLIC_VERSIONS)
        .with_no_client_auth()
        .with_single_cert(certificates_in(chain)?, private_key(key)?)
        .map_err(CredentialError::of("the certificate"))?;
    // Tickets cost every handshake, and in a crowd their sessions are forgotten in milliseconds.
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(server).into())
}

/// Trusts `authority_pem`, or else the operating system's authorities.
pub(crate) fn public_client(authority_pem: Option<&str>) -> Result<TlsConnector, CredentialError> {
    let mut trusted = RootCertStore::empty();
    match authority_pem {
        Some(pem) => trusted = roots(pem)?,
        None => {
            _ = trusted.add_parsable_certificates(rustls_native_certs::load_native_certs().certs)
        }
    }
    let mut client = client_builder(provider(), PUBLIC_VERSIONS)
        .with_root_certificates(trusted)
        .with_no_client_auth();
    // Proof servers give no tickets, and a session that a proxy resumed would link a user's visits.
    client.resumption = Resumption::disabled();
    Ok(Arc::new(client).into())
}

/// The Ed25519 key that the other side proved it holds.
pub(crate) fn peer_key(connection: &CommonState) -> Option<[u8; 32]> {
    key_in(connection.peer_certificates()?.first()?)
}

/// Keeps `InvalidData` for a handshake that fails with a server which could be a member.
pub(crate) fn name_a_stranger(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(Error::InvalidMessage(_)) => io::Error::other("what answers there does not speak TLS"),
        // No member objects to the version, the ciphers or Ed25519.
        Some(
            cause @ (Error::PeerIncompatible(_)
            | Error::AlertReceived(HandshakeFailure | ProtocolVersion | UnrecognisedName)),
        ) => io::Error::other(format!("what answers there is no Rootbook server: {cause}")),
        _ => error,
    }
}

fn key_in(certificate: &CertificateDer<'_>) -> Option<[u8; 32]> {
    let info = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    info.strip_prefix(SPKI_PREFIX)?.try_into().ok()
}

fn provider() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    // The cheaper cipher first: every batch crosses the wire dozens of times.
    let fastest = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != fastest);
    provider
}

/// Every member's key is of that kind, so a web server gives itself away by refusing.
fn only_ed25519(mut provider: CryptoProvider) -> CryptoProvider {
    let schemes = &mut provider.signature_verification_algorithms.mapping;
    let ed25519 = schemes.iter().find(|(scheme, _)| *scheme == SignatureScheme::ED25519);
    *schemes = std::slice::from_ref(ed25519.expect("the provider has Ed25519"));
    provider
}

fn server_builder(versions: Versions) -> ConfigBuilder<ServerConfig, WantsVerifier> {
    let builder = ServerConfig::builder_with_provider(provider().into());
    builder.with_protocol_versions(versions).expect("the provider has every version")
}

fn client_builder(
    provider: CryptoProvider,
    versions: Versions,
) -> ConfigBuilder<ClientConfig, WantsVerifier> {
    let builder = ClientConfig::builder_with_provider(provider.into());
    builder.with_protocol_versions(versions).expect("the provider has every version")
}

/// At least one, in the file's order. Keys and other text in it are passed over.
pub fn certificates_in(pem: &str) -> Result<Vec<CertificateDer<'static>>, CredentialError> {
    match CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(chain) if !chain.is_empty() => Ok(chain),
        _ => Err(CredentialError::of("a certificate file")("it holds no certificate in PEM")),
    }
}

fn private_key(pem: &str) -> Result<PrivateKeyDer<'static>, CredentialError> {
    // The parser's own error may quote a line of the key.
    PrivateKeyDer::from_pem_slice(pem.as_bytes())
        .map_err(|_| CredentialError::of("the key file")("it holds no private key in PEM"))
}

fn roots(pem: &str) -> Result<RootCertStore, CredentialError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates_in(pem)? {
        roots.add(certificate).map_err(CredentialError::of("the authority's certificate"))?;
    }
    Ok(roots)
}

/// Establishes only that the caller holds the Ed25519 key in its certificate. Who signed the
/// certificate does not matter, because rights come from the key's entry in the roster.
#[derive(Debug)]
struct KeyHolder(WebPkiSupportedAlgorithms);

impl ClientCertVerifier for KeyHolder {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        key_in(certificate).ok_or(CertificateError::BadEncoding)?;
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

/// For fetching what is signed, from a server whose authority this member has yet to learn of.
impl ServerCertVerifier for KeyHolder {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_client_cert(certificate, intermediates, now)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        ClientCertVerifier::verify_tls12_signature(self, message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        ClientCertVerifier::verify_tls13_signature(self, message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ClientCertVerifier::supported_verify_schemes(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, NodeKey};

    #[tokio::test]
    async fn a_member_can_call_another_whatever_its_clock_says() {
        let authority = Authority::new(NodeKey::generate());
        let credentials = authority.issue("ledger-1", &[], &NodeKey::generate()).unwrap();
        let clocks: [fn() -> SystemTime; 3] = [
            || UNIX_EPOCH,
            || UNIX_EPOCH - Duration::from_secs(1),
            || UNIX_EPOCH + Duration::from_secs(100_000_000_000),
        ];
        for clock in clocks {
            let (server, client) = mutual(&credentials, clock).unwrap();
            let (near, far) = tokio::io::duplex(1 << 16);
            let name = "ledger-1".try_into().unwrap();
            let (dialled, accepted) =
                tokio::join!(client.under_authority.connect(name, near), server.accept(far));
            dialled.unwrap();
            accepted.unwrap();
        }
    }

    /// Before the first start, only a member on a node's port shows that the cluster has run.
    #[tokio::test]
    async fn a_web_server_is_told_from_a_member_under_another_authority() {
        let issue = || {
            let authority = Authority::new(NodeKey::generate());
            authority.issue("ledger-1", &[], &NodeKey::generate()).unwrap()
        };
        let (_, client) = mutual(&issue(), SystemTime::now).unwrap();
        let (member, _) = mutual(&issue(), SystemTime::now).unwrap();
        let site = rcgen::generate_simple_self_signed(["example.com".to_owned()]).unwrap();
        let web_server = public_server(&site.cert.pem(), &site.signing_key.serialize_pem());
        let (could_be_one, is_none) = (io::ErrorKind::InvalidData, io::ErrorKind::Other);
        for (server, kind) in [(member, could_be_one), (web_server.unwrap(), is_none)] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let name = "ledger-1".try_into().unwrap();
            let (dialled, _) =
                tokio::join!(client.under_authority.connect(name, near), server.accept(far));
            assert_eq!(name_a_stranger(dialled.unwrap_err()).kind(), kind);
        }
    }
}
