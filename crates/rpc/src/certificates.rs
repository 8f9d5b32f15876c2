//! Ed25519 keys and the certificates that carry them.
//!
//! Certificates never expire. The roster decides who is a member, so a wrong clock cannot cut a
//! cluster apart, and removing a key takes effect at once.

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519, PublicKeyData, SignatureAlgorithm,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;

/// All of an RFC 8410 private key but its seed.
const PKCS8_PREFIX: &[u8; 16] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[derive(Debug, thiserror::Error)]
#[error("{what} cannot be used: {reason}")]
pub struct CredentialError {
    what: &'static str,
    reason: String,
}

impl CredentialError {
    pub(crate) fn of<E: ToString>(what: &'static str) -> impl Fn(E) -> Self {
        move |error| Self { what, reason: error.to_string() }
    }
}

/// What a member needs for mutual TLS, each as PEM text.
#[derive(Clone)]
pub struct Credentials {
    /// The cluster's `ca.pem`.
    pub authority_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

/// A member's private key. An auditor cosigns with the same [seed](Self::seed).
#[derive(Clone)]
pub struct NodeKey {
    seed: [u8; 32],
}

impl NodeKey {
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        let random = default_provider().secure_random;
        random.fill(&mut seed).expect("the operating system has a random source");
        Self { seed }
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed }
    }

    /// Reads PKCS #8, as `openssl genpkey -algorithm ed25519` writes it.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let unusable = || CredentialError::of("the key")("it is not an Ed25519 key in PKCS #8 PEM");
        let der = PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| unusable())?;
        let seed = der.secret_pkcs8_der().strip_prefix(PKCS8_PREFIX).ok_or_else(unusable)?;
        Ok(Self { seed: seed.try_into().map_err(|_| unusable())? })
    }

    pub fn to_pem(&self) -> String {
        self.pair().serialize_pem()
    }

    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    /// The key as the roster lists it.
    pub fn public(&self) -> [u8; 32] {
        self.pair().public_key_raw().try_into().expect("an Ed25519 public key is 32 bytes")
    }

    /// A certificate in PEM for a member that only dials out, which needs no authority.
    pub fn self_signed(&self, name: &str) -> Result<String, CredentialError> {
        let certificate = member_params(name, &[])?.self_signed(&self.pair());
        Ok(certificate.map_err(CredentialError::of("the name"))?.pem())
    }

    fn pair(&self) -> KeyPair {
        let der = PrivatePkcs8KeyDer::from([PKCS8_PREFIX.as_slice(), &self.seed].concat());
        KeyPair::from_pkcs8_der_and_sign_algo(&der, &PKCS_ED25519).expect("any seed is a key")
    }
}

/// The cluster's certificate authority. Its key is all there is to keep.
pub struct Authority {
    key: NodeKey,
}

impl Authority {
    pub fn new(key: NodeKey) -> Self {
        Self { key }
    }

    pub fn key(&self) -> &NodeKey {
        &self.key
    }

    /// The contents of `ca.pem`.
    pub fn certificate_pem(&self) -> String {
        self.params().self_signed(&self.key.pair()).expect("the parameters are fixed").pem()
    }

    /// Credentials for the member `name`. `hosts` are the DNS names and IP addresses at which stock
    /// clients will reach it.
    pub fn issue(
        &self,
        name: &str,
        hosts: &[String],
        key: &NodeKey,
    ) -> Result<Credentials, CredentialError> {
        Ok(Credentials {
            authority_pem: self.certificate_pem(),
            certificate_pem: self.certify(name, hosts, key.public())?,
            key_pem: key.to_pem(),
        })
    }

    /// The certificate alone, in PEM, for a key whose private half is elsewhere.
    pub fn certify(
        &self,
        name: &str,
        hosts: &[String],
        key: [u8; 32],
    ) -> Result<String, CredentialError> {
        let mut params = member_params(name, hosts)?;
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(self.params(), self.key.pair());
        let certificate = params.signed_by(&PublicHalf(key), &issuer);
        Ok(certificate.map_err(CredentialError::of("the name"))?.pem())
    }

    fn params(&self) -> CertificateParams {
        let mut params = CertificateParams::default();
        let fingerprint = hex::encode(&self.key.public()[..8]);
        params.distinguished_name = common_name(&format!("Rootbook cluster {fingerprint}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

struct PublicHalf([u8; 32]);

impl PublicKeyData for PublicHalf {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

fn member_params(name: &str, hosts: &[String]) -> Result<CertificateParams, CredentialError> {
    let names = [&[name.to_owned()], hosts].concat();
    let mut params = CertificateParams::new(names).map_err(CredentialError::of("a host name"))?;
    params.distinguished_name = common_name(name);
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}
